# Going back to copies locked running clients out

**Found by.** A test on real processes.

**How it showed.** A node moved after an upgrade, and the network then went back to its copies. A client that had run throughout got `node_unreachable` until it restarted.

**Cause.** A client never forgot the highest incarnation that it had seen, and took the restored node for a replaced one.

**Still open.** We let a client forget that after 10 s without a node. A tester then cut a replaced node off, and kept its successor down for 13 s. The client went back to the old process, which called its fulfilled orders `failed` or `unknown`. A wrong answer is worse than a lock-out after a planned step, so we undid it, and the manual says to restart the applications.

A fix needs a sign that the lower incarnation is the living one, such as a session with a neighbour.

**Test.** `test_a_running_client_joins_a_network_that_has_gone_back` in tests/client/test_following.py is an expected failure.
