# A stop outlasted its node's removal, in an exported folder

**Found by.** Model-run testing of the operator's tools.

**How it showed.** A new node of the same name never started, and `reload` succeeded.

**Cause.** Only an edit removed a node's holds, and that runs in the first folder.

**Fix.** A reload removes those of nodes that the network no longer has.

**Cost.** None. With no `entlink reload` between the removal and the adding, the node still waits for `entlink start`.

**Test.** `test_a_reload_drops_the_hold_of_a_node_that_was_removed_elsewhere` in tests/runtime/test_moved_nodes.py.
