# A move erased the orders and usage of a neighbour that had left the network

**Found by.** A reading of the manual's limits, and an independent test of the operator's commands.

**How it showed.** A node was removed, and its neighbour was then moved. The link's usage was `unavailable` from then on, and its orders were unknown.

**Cause.** A moved node gets everything from its neighbours, and this link had none left.

**Fix.** `move` refuses and names the link, by [the same rule](move-of-both-ends-erases-removed-links-orders.md). A backup that is restored on the new host carries the data along.
Waiting would not do, as usage does not expire on a link without orders. The loss of a host still takes this one copy.

**Cost.** Such a node needs `--force` to move.

**Test.** The last test in tests/virtual/test_leaving.py, and `test_a_move_that_would_leave_a_removed_links_orders_behind_is_refused` in tests/runtime/test_moves.py.

**Why a lost host has no fix.** A link's records are kept only at its two ends, and one has left. Take two runs that differ only in an order on that link, and lose the remaining disk in both.
All that survives is the same, so no figure is true in both. `unavailable` is the only true answer. A third copy would avoid that, and a backup is one.
