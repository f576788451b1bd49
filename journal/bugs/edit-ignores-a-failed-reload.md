# An edit succeeded although a node could not reload

**Found by.** Reading the code.

**How it showed.** `app add` exited with 0 while the node served as before.

**Cause.** The command waited only until each host had the version.

**Fix.** It also waits for the nodes whose secrets it has changed, and names those that lag. Hosts report no such lag for an edit that changes no secret.

**Cost.** Such an edit waits 30 s for a paused node, and then fails.

**Test.** `test_an_edit_fails_if_a_node_that_it_concerns_cannot_reload` in tests/takeover/test_etcd_faults.py.
