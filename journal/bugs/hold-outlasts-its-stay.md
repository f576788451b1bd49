# A stopped node was still stopped when it moved back

**Found by.** the checks of moves

**How it showed.** Without etcd, a node that had been stopped or kept drained on a host was so again when it moved back there. So was a new node of the same name.

**Cause.** Only `entlink reload` dropped the hold, and only while the node was away. A host that was off meanwhile, or was reloaded by a signal, kept it.

**Fix.** Each hold names the stay that it was made in, as with etcd. Every start and reload of an exported folder drops the holds of other stays.

**Test.** `test_a_hold_ends_with_its_nodes_stay_though_the_host_was_off` in tests/runtime/test_moved_nodes.py.
