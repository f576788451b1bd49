# A replaced receiver never left its loop

**Found by.** Model-run testing of the clients.

**How it showed.** It was offered an order, lost it to the earlier client, and heard nothing more.

**Cause.** Only a replaced holder was told.

**Fix.** A replaced receiver is told, and then watches: it gets voids and the true outcome.

**Cost.** None.

**Test.** `test_a_receiver_that_was_replaced_while_away_hears_the_outcome` in tests/virtual/test_one_reader.py.
