# A node's former host called it down for good

**Found by.** Model-run testing of the operator's tools.

**How it showed.** After a documented move, `status` there exited 1, and `status NODE` 3.

**Cause.** It asked with the credential that the node had left behind, at the former address.

**Fix.** An exported folder does not watch another host's node whose credential names a former host.

**Cost.** None.

**Test.** `test_a_former_host_does_not_watch_a_node_that_has_moved` in tests/runtime/test_moved_nodes.py.
