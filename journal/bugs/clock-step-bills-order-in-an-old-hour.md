# After both ends' clocks jumped, orders counted by the old time

**Found by** an independent test of [the fix for wrong wall clocks](wrong-wall-clock-bills-wrong-hours.md), on injected clocks.

**How it showed.** Both wall clocks stepped three days ahead, as when a machine wakes. An order 3 s later was billed three days back.

**Cause.** The follower's new time waited for another datagram, which takes up to 10 s on an idle link. Its old word overruled the lead meanwhile. The test had waited for 13 s.

**Fix.** The follower sends its time as soon as it sees a jump. It looks every 2 s, and until then the lead cannot tell this case from a jump of its own clock alone.

**Test.** `test_both_ends_together_overrule_a_station_that_started_at_a_wrong_time` in tests/virtual/test_wall_clocks.py.
