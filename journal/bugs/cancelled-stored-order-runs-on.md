# A cancelled stored order with no holder ran to its deadline

**Found by.** Model-run testing of the outcomes.

**How it showed.** After both nodes restarted, look-ups said `running` of a cancelled order until its deadline, and then `unconfirmed`.

**Cause.** Two old disks could have lost its fulfilment. The station rules that out for a measured order by its count, but counted
stored pairs only by grant, and old disks can lack a later grant.

**Fix.** `Arm` names its order, and the station counts stored pairs by order too. They have a table of their own, or a busy link's
sets would crowd out its key orders. A standing order is fulfilled with any number of pairs, so its count is not used.

**Cost.** 9 bytes in each `Arm` and each stored order's record, and 4 kB at each link's station. The count is unknown if the station
has restarted, or has finished grants of 256 other orders since this one's last.

**Test.** `test_a_cancel_ends_an_order_that_has_no_holder_after_both_nodes_restart` and the test after it, in
tests/virtual/test_unconfirmed.py.
