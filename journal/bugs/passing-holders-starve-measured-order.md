# Holders that passed a measured order made it fail

**Found by.** Model-run testing of admission.

**How it showed.** A third of such orders failed, with 1% stated.

**Cause.** Each passer was charged only the difference from the last one's holds. And an order that was placed last
took the rank of the one before it, which the devices then served second.

**Fix.** The costs of holds add up, and the last place has a rank of its own. With only the first of these a tenth
still failed, while the script passed.

**Cost.** Fewer orders may pass.

**Test.** tests/virtual/test_lines.py.
