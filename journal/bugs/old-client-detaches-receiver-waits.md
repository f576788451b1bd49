# A holder that ran and said nothing kept its receiver waiting for ever

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** The library of 0.2.0 detached an order that had all its pairs, and stayed connected.

**Cause.** Since [paused-holder-taken-for-lost](paused-holder-taken-for-lost.md), a connected holder was waited for
without limit.

**Fix.** One that answers pings and still gives no verdict is given up 60 s after its deadline, as before.

**Cost.** None.

**Test.** `test_one_that_runs_and_never_gives_its_verdict_is_given_up` in tests/virtual/test_absent_holders.py.
