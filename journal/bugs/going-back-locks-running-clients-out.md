# Going back to copies locked running clients out

**Found by.** A test on real processes.

**How it showed.** A node moved after an upgrade, and the network then went back to its copies. A client that had run throughout got `node_unreachable` until it restarted.

**Cause.** A client never forgot the highest incarnation that it had seen, and took the restored node for a replaced one.

**Fix.** After 10 s without a node it forgets that, and looks for its node as a new client does. It still moves on to any higher incarnation.

**Cost.** A client that can reach only a replaced process is refused by that, as a new one is.

**Test.** `test_a_client_that_stays_away_joins_a_network_that_has_gone_back` in tests/client/test_following.py.
