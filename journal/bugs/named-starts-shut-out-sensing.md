# Ten named starts a second shut sensing out

**Found by:** An independent test of sharing.

**How it showed:** Single pairs that took 5% of a link got all of another application's sets refused.

**Cause:** Only orders that called themselves legs were charged for the time that they denied.

**Fix:** The limit applies to every set with a start, and counts the gap before it that the refused order could not use.

**Test:** `test_ten_urgent_pairs_a_second_leave_room_for_sensing` in tests/virtual/test_lock_outs.py. [The design note](../denied-time.md) has the figures and what failed.
