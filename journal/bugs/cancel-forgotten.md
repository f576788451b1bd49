# A confirmed cancel was forgotten

**Found by.** Model-run testing of the outcomes.

**How it showed.** The receiver cancelled while the link was cut, and its node was killed. The order was fulfilled.

**Cause.** `ok` went out while the cancel was only in memory.

**Fix.** `ok` waits until both disks have the order's end. After 3 s the answer is `busy`, and the node goes on trying.

**Cost.** No cancel is confirmed while the peer is down.

**Test.** `test_a_cancel_is_confirmed_only_once_both_disks_have_it` in tests/virtual/test_told_is_safe.py.

**What else was considered.** A cancel as a fact on one disk. One emptied disk, which the promises allow, would still
undo it.
