# An unconfirmed cancel came back with an old disk

**Found by.** A test on the virtual cluster.

**How it showed.** A cancel reached only a host that was cut off and then taken over. Another client resumed the order. When the node moved back to its old disk, the order failed as `cancelled`.

**Cause.** A cancel has no stamp, and copies of it merge by "either has it". So one that had never been safe counted like one that had.

**Fix.** A disk that is known to be old drops its open orders' cancels if its peer has kept running, and has served in a later epoch. That peer has every cancel that was confirmed, and the catch-up brings those back. If the link has not served since, the cancel stands, as nobody can have been told otherwise.

**Cost.** None.

**Test.** `test_an_order_runs_on_when_its_node_moves_back` and the test after it, in tests/virtual/test_cancels_on_the_way.py.
