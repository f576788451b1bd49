# Acknowledged outcomes stayed on the disk

**Found by.** Model-run testing of the disks.

**How it showed.** They were in the log 90 s later.

**Cause.** Only whole batches were erased, and none if the acknowledgement came by a catch-up.

**Fix.** Every change of the cursor erases, and the acknowledged part of a batch becomes zeros.

**Cost.** None.

**Test.** `test_acknowledged_outcomes_leave_the_disk_while_their_order_is_open` in tests/virtual/test_retention.py.
