# The load generator's backlog excused a slow client on a shared CPU

**Found by.** Model-run review of the changed tests.

**How it showed.** Beside three busy loops, an outcome that the client library made 1.9 s late was only unverified.

**Cause.** The fix in thawed-applications-held-late.md put a turn in doubt after every freeze, for as long as that had
lasted. On a shared CPU each time slice is a freeze, so most of the client's own time was in doubt.

**Fix.** Only a freeze of over 100 ms leaves a backlog.

**Test.** tests/bench/test_freezes.py.
