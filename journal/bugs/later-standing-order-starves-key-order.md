# A later standing order starved a key order

**Found by.** Model-run testing of admission.

**How it showed.** The key order got half of its pairs.

**Cause.** Its tolls went by a stored order's pairs, which the turns slowed.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
