# Finished key orders kept their places

**Found by.** Model-run testing of the fixes to admission.

**How it showed.** After 96 small key orders that were not acknowledged, the next was refused for `places`.

**Cause.** A booking left the policy only when its order ended.

**Fix.** It leaves once it has all its pairs, and is restored if some are then lost.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
