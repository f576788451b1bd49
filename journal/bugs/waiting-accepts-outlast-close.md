# Calls of `accept` went on waiting after a close

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** The last of 400 returned 7 s later.

**Cause.** A call's pause did not look whether its client had closed.

**Fix.** It does. An `accept` that the node rejects also leaves the earlier one in force, where the client used to forget
both.

**Cost.** None.

**Test.** The last two tests of tests/client/test_long_absences.py.
