# A resumed standing order had no holder

**Found by.** Model-run testing of the first fixes to the outcomes.

**How it showed.** It was resumed before the station was back. Closing did not cancel it, and with its node dead it had
no outcome.

**Cause.** Without the link's clock the node took its last period for begun, and so let the client [only
read](saved-key-cannot-resume-after-restart.md).

**Fix.** That claim waits for the clock. A client that really can only read cancels the order when it closes, hears at
once if it fails, and says `unconfirmed` at the deadline by its own timer.

**Cost.** Without a cursor, such a `resume` needs the station.

**Test.** `test_a_standing_order_is_taken_over_once_the_station_is_back` in tests/virtual/test_one_reader.py.
