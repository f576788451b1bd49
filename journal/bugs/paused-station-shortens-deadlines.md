# A follower that restarted beside a paused station had its deadlines too early

**Found by.** The seed search: `lifecycle` 15000806.

**How it showed.** Look-ups gave 1.4 s too little time, and an order with no holder was called `unconfirmed` before its deadline.

**Cause.** The follower turned each deadline into its own time once, by its first reading of the link's clock. That reading had
waited out the pause, and so was a poor bound.

**Fix.** The housekeeping moves each open order's bound up as the readings improve.

**Cost.** One call for each open order every 2 s. Until the first of them the bound is as short as before.

**Test.** `test_a_first_reading_from_a_paused_station_does_not_shorten_a_deadline` in tests/virtual/test_lost_time.py.

**What failed.** We first blamed a late note of the station's count, and sent that sooner. The seed still failed.
