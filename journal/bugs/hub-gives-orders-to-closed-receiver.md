# A hub admitted orders for a receiver that had closed

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** At a hub of 12 workers, a receiver closed while its successor was accepting. Of 30 orders that came just afterwards, 25 to 28 were acknowledged and failed.

**Cause.** A worker with no lane to a client heard of its end only in the next bulletin, up to 22 ms later.

**Fix.** The home clears the connection's cell in shared memory when it sees it close, and no worker counts a connection as accepting after that. Having `close` wait for every worker was the other choice, but one paused worker would then hold up every closing client.

**Test.** `test_no_worker_gives_an_order_to_a_receiver_that_has_closed` in tests/virtual/test_stalled_workers.py.
