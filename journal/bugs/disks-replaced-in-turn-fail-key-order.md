# Two disks that were replaced at different times failed a key order

**Found by.** Model-run testing of the operator's tools.

**How it showed.** The network was stopped twice, and one end's disk was emptied each time. The order failed as
`history_lost`, though one end always had all of it.

**Cause.** Each end set its own bit on the order, and bits from different restarts added up.

**Fix.** Each end says in its `Summary` whether its disk is known to be old. Orders are marked only if both say so in
one catch-up.

**Cost.** None.

**Test.** `test_a_key_order_outlives_a_restore_of_each_end_at_different_restarts` in tests/virtual/test_restores.py.
