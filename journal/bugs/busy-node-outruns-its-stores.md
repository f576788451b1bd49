# A busy node outran its record stores

**Found by.** A test on real processes.

**How it showed.** With no fault, a store took about 300 orders a second from one node. The backlog grew until the node dropped records, and a bill lacked 17,644 of 193,425 orders. The node logged nothing.

**Cause.** A node sends 1 MiB ahead of the store's confirmation, and a recorder committed only every 6 s unless 4 MiB waited from all nodes together. A node also sent one small batch in each turn, however long its turns were, and on a crowded machine a recorder had a lower priority than the nodes.

**Fix.** A recorder commits as soon as half of that window has come from one node. A batch grows with the time since the last one, and links take turns in it. A recorder's writer comes before the nodes, as it can refuse no work. A command waits for a node that is sending a backlog. A node logs a drop, and its report names a drop or a backlog, which `status` shows as `behind`.

**Cost.** A recorder now does all of its work, which is about 0.13 ms of CPU for each order.

**Test.** tests/runtime/test_shipping.py, tests/virtual/test_backlogs.py and `python -m benchmarks.bills`.
