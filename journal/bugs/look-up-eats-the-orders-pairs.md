# A look-up read and dropped the order's pairs

An independent test of [the fix for signal handlers](handlers-entlink-error-hangs-client.md) found this regression, which no release had.

**How it showed.** The blocking client's `look_up(order)`, `cancel(order)` and `await_voids(order)` acknowledged all 2,000 pairs of the order, dropped them, and raised.

**The cause.** The client turns each argument that is an iterator into a list before it takes its lock. A blocking order is an iterator too.

**The fix.** `_drawn` leaves orders alone.

**The test.** `tests/client/test_live.py` and `test_connectors.py` already failed. They had not been run with the change.
