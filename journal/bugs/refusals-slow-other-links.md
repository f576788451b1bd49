# Refusals for one link slowed the others

**Found by.** Model-run testing of the outcomes.

**How it showed.** Orders on a healthy link took ten times as long.

**Cause.** As in [refusals-break-connection](refusals-break-connection.md). Every turn went through all that waited.

**Fix.** The same, and [each link has its own queue](waiting-requests-stall.md).

**Cost.** None.

**Test.** `test_refusals_for_a_link_that_is_down_leave_nothing_waiting` in tests/virtual/test_retry_or_repeat.py.
