# A doubted order ran for ever

**Found by.** Model-run testing of the disks.

**How it showed.** It had all its pairs, and neither program returned after both nodes restarted.

**Cause.** The lead waited for the receiver without the deadline's alarm.

**Fix.** It sets the alarm there too.

**Cost.** None.

**Test.** `test_a_doubted_order_that_nobody_returns_to_ends` in tests/virtual/test_told_is_safe.py.
