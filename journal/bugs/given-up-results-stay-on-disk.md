# Results that were given up stayed on the disk

**Found by.** An independent test of the core, on real processes.

**How it showed.** A requester closed without acknowledging its results, while the receiver was paused. Its node gave them up after the retention time, but its log still had them 150 s later.

**Cause.** Only an acknowledgement or the order's archiving erased results, and the archiving waits for the paused application.

**Fix.** The note that gives them up erases them too.

**Test.** `test_outcomes_that_are_given_up_leave_the_disk_while_the_other_application_is_paused` in tests/virtual/test_retention.py.
