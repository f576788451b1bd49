# Moving two former neighbours together erased their removed link's orders

**Found by.** An independent test of take-over.

**How it showed.** After `link remove a:b` and `move a b`, a fulfilled order was `unknown` at both nodes, and its ID made a second order.

**Cause.** `move` asked only whether a link would wait, and a removed link never waits.

**Fix.** A node reports each removed link that still has orders or usage, and which incarnation of the peer has a copy. `move` names any that no staying node has, and needs `--force` for them. A return waits.

**Cost.** Emptying a lost host that had both ends of a removed link now needs `--force`.

**Test.** `test_a_move_that_would_leave_a_removed_links_orders_behind_is_refused` in tests/runtime/test_moves.py.
