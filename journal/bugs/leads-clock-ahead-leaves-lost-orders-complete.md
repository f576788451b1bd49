# With a clock ahead, a row that had lost orders was `complete`

**Found by** an independent test of [the fix for wrong wall clocks](wrong-wall-clock-bills-wrong-hours.md), on injected clocks.

**How it showed.** The lead's clock was three days ahead from the start. Two old disks lost one of two orders, and today's row said `complete`.

**Cause.** Orders counted by the follower's clock. The time that old disks may lack began at the latest time that they showed, which included the records' beginning and the ends of earlier gaps. A clock that is ahead dates those, so the whole span lay in the future. After an earlier crash of both ends, either end's clock likewise turned a restore's `incomplete` into `presumed`.

**Fix.** Only the hours of orders begin the span. If the disks show none, it begins no later than either clock's time. As a cost, a restore now marks the last hour with orders as `incomplete` even if the backups show a later restart.

**The same mistake elsewhere.** A lead whose clock was behind dated new records too early, so after two lost disks `since` covered orders that were gone. The later clock now dates them, which can only claim too little.

**Rejected.** Always beginning at the earlier of the two clocks would let one clock in 1970 mark a link's whole history for good. The calendar cannot date the span, as a catch-up does not wait for the station's clock.

**Test.** `test_the_hour_that_two_old_disks_lack_is_marked_although_a_clock_was_always_wrong` in tests/virtual/test_wall_clocks.py. The other tests of usage had turned the calendar off. They now let days pass on both ends' clocks.
