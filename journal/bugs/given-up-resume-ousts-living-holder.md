# A `resume` that had been given up took an order from its holder

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** A client's `resume` timed out in a paused worker, and the client closed. A second client took the order over. When the worker went on, the first `resume` displaced the second client, which got `unconfirmed`, and the order stood still.

**Cause.** Take-overs were granted in the order of their arrival. The same happened to receivers, and at a node of one process if a connection was delayed. A delayed `hello` likewise ended its client's later connection.

**Fix.** There are two rules, since neither covers every case.

- A take-over loses to one that was made after it. The node dates each by the latest time that its `now` can mean, so a request that follows another's answer always wins. This alone fails if the `hello` was delayed too, as the node then cannot date any line.
- A take-over waits for the answer to a fresh `ping`, if it would displace any client but the order's first, which cannot be the later one. A client that gave up has by then sent `let_go`, or hung up. This alone would let a late request win whose client still waits for it.

Of one client's two connections, the one whose `hello` has the later `now` stays.

**Cost.** Such a take-over takes one more round trip to its client. The first try pinged before any connected client was displaced. That also slowed the usual first take-over, which can override no later request.

**Tests.** tests/virtual/test_delayed_requests.py, and `test_a_hello_that_waited_in_it_does_not_end_the_clients_later_connection` in tests/virtual/test_stalled_workers.py.
