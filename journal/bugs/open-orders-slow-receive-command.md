# Waiting orders made `entlink receive` miss stored pairs

**Found by.** Model-run testing of the clients.

**How it showed.** With 1,000 orders of one sender waiting, another sender's sensing orders failed.

**Cause.** Each order had a thread that looked for voids ten times a second, under the printer's and the client's locks.

**Fix.** One thread watches all orders, and takes no lock for one that has no void.

**Cost.** None.

**Test.** `test_orders_that_only_wait_take_no_lock_and_share_one_watcher` in tests/client/test_connectors.py.
