# After both ends' clocks jumped, orders counted by the old time

**Found by** an independent test of [the fix for wrong wall clocks](wrong-wall-clock-bills-wrong-hours.md), on injected clocks.

**How it showed.** Both wall clocks stepped three days ahead, as when a machine wakes. An order 3 s later was billed three days back.

**Cause.** The follower's new time waited for another datagram, which takes up to 10 s on an idle link. Its old word overruled the lead meanwhile. The test had waited for 13 s.

**First try.** The follower sent its time as soon as it saw a jump, but it looks only every 2 s. A test that stepped both clocks a day before each order lost 11 days of 136 to earlier days.

**Fix.** The lead cannot tell this case from a jump of its own clock alone, so it asks. It looks for a jump at each new order, and orders join the node's line only once the follower has answered. It gives up in the first housekeeping after a second.

**Cost.** Each order takes about 40 more bytecodes, and the first after a jump one more round trip.

**Test.** `test_both_ends_together_overrule_a_station_that_started_at_a_wrong_time` in tests/virtual/test_wall_clocks.py.
