# Fetching a failed order's pairs hung after a reconnection

**Found by.** Model-run testing of the outcomes.

**How it showed.** The client got neither the pairs nor an outcome.

**Cause.** Only a take-over made a client the reader, and a reconnection is none.

**Fix.** Any client of the requester may read what is left of an ended order, if no other is.

**Cost.** None.

**Test.** `test_a_client_that_fetches_a_failed_orders_pairs_gets_them_after_it_reconnects` in
tests/virtual/test_one_reader.py.
