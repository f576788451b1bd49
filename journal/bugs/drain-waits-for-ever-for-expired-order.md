# A restarted node could not be drained while its peer was down

**Found by** an independent test of drains, on real processes.

**How it showed.** An order with a deadline of 3 s was open when one end was paused for good and the other restarted. `entlink restart` of the second then gave up after 15 s, with "1 orders to finish".

**Cause.** A drain counts an order until its deadline has surely passed. An end that has not caught up has not put that deadline on its own clock, so the time never came.

**Fix.** Such an order was placed before the drain first looked at the link, so its whole `deadline_ms` is counted from then. A node's drain and a link's now share that one list of orders.

**Test.** `test_a_drain_outlasts_an_order_whose_deadline_the_node_cannot_read` in tests/virtual/test_leaving.py.
