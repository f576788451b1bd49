# Standing orders that had run out filled their receiver

**Found by.** Model-run testing of the clients.

**How it showed.** After 256 of them, whose holder had detached, every other sender got `over_receiver_limit`.

**Cause.** A standing order counted towards `max_open` until its verdict, which could be days away.

**Fix.** It counts only until it has ended.

**Cost.** None.

**Test.** `test_standing_orders_that_have_run_out_do_not_fill_their_receiver` in tests/virtual/test_idle_connections.py.
