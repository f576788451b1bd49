# Open: a drain ends before the holder hears that its order is complete

**Found by.** the seed search, in the draw `upkeep`

**How it showed.** A drained node stopped as soon as it reported nothing to wait for. Both applications had all pairs of a short measured order,
but it failed at its deadline, as the node stayed down.

**Cause.** `LinkDrain.orders_to_finish` counts an order until it has ended. The holder hears `complete` only a sync and a round trip later.

**Fix.** None has been tried. Waiting for the verdict instead would let a paused holder hold up a restart until its deadline.

**Test.** The expected failure in tests/virtual/test_leaving.py. The search stops a node 50 ms after its report, and so does not meet this bug.
