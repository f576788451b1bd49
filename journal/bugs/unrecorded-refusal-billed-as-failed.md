# A refusal that no disk had was counted as a failure

**Found by.** the seed search, whose check of usage then allowed it

**How it showed.** A node refused an order because its peer was silent, and lost power. The peer had admitted the order, which later failed for want of a reader. `entlink usage` counted it as `failed`.

**Cause.** Every order counted unless its record showed a refusal. But a node refuses within a second, whether or not any disk can record that.

**Fix.** An order counts as `failed` only if it is known to have been acknowledged: the node's process or the holder's verdict says so, or the requester has had a pair. The verdict keeps that knowledge.
Any other failed order counts as `failed_or_refused`, which is true in both cases.

**Test.** `test_a_refusal_that_no_disk_has_is_not_counted_as_a_failure` in tests/virtual/test_usage.py. The seed search no longer lets any refused order count as `failed`.

**What else was considered.** A sync before each such refusal does not help if the disk is the fault, or is lost. A sync before each acknowledgement would cost every order.
Leaving these orders out would lose some that were acknowledged.
