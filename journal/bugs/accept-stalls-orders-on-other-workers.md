# A first `accept` stopped all of a client's orders beside a paused worker

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** A client called `accept` while another worker than its own was paused. Its running order got no more pairs, and failed at its deadline.

**Cause.** No `incoming` may come before the `ok`, so the switchboard held back everything that the lanes said until all workers had answered.

**Fix.** It holds back only each `incoming`, the later events of that order, and the later pings of that lane. A pong tells a worker that its earlier events were read, so a ping that passed them would bring on a whole backlog.

**Test.** `test_a_first_accept_holds_up_no_order_on_another_link` in tests/virtual/test_stalled_workers.py.
