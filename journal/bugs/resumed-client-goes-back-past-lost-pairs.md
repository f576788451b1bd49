# A resumed client reported a pair ID below those that its predecessor had lost

**Found by.** The seed search: seed 7100694 of the draw `turmoil`. Release 0.3.0 fails it too.

**How it showed.** A standing order's receiver reported 51 pairs lost, and was killed. Both disks then went back to
before those pairs' epoch. Its successor resumed from the saved cursor, and reported a lost pair of the earlier epoch.

**Cause.** A client drops pairs whose IDs do not increase, but a resumed one knew only the cursor's `last_seen`. Lost
pairs do not move that.

**Fix.** It also takes the last IDs of the cursor's lost runs.

**Cost.** None.

**Test.** `test_a_resumed_client_goes_back_no_further_than_the_last_pair_that_was_lost` in tests/client/test_handover.py.
