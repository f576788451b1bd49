# A later key order starved an earlier one

**Found by.** Model-run testing of admission.

**How it showed.** Behind a long stored order, the first got half of its pairs.

**Cause.** Both shared tolls that had been fixed for one. A booking now gets in only if each queued order can afford
its line.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
