# The last release's GHZ example can hang

**Found by.** An independent test of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** 0.4.0's `examples/ghz.py` never ended once a round had failed after a sensor took its set.

**Cause.** Its sensors call `receive_group` once for each group. A void set uses that call up, so no later round can count.

**Why one call cannot always do.** A leg is `fulfilled` only once the sensor's call has returned (promise 3). Pause the hub just then, until its pairs are too old to deliver (promise 2). That round is void, and a later one needs another call.
Release 0.4.0 returned the set after the verdict, and so [fulfilled legs that no sensor got](../choosing-a-round.md). Repeating the sensor's `measure` on a later set would give it bits of other pairs than it named (promise 1).

**Fix.** A hub avoids the choices that made void rounds, and the example ends with an error after one.

- All 16 void rounds of 454 had been chosen within 10 ms of their end. A group with rounds to spare now passes over such a round, and states its chance to match. That costs one more quote for each link, and some groups take a round longer.
  At first every group of four rounds asked for that quote while it booked. Groups of nine pairs were then refused in 7 tries of 17, against 2 of 18 before. Only an admitted group that is nearly sure asks now. One whose rounds last a whole second is quoted behind its own legs, and so still chooses late.
- A client whose application stays away after a void set stops accepting timed orders. The hub gets a refusal that names the link and invites no retry. The hub cannot tell that by itself, as a paused sensor and its own lateness look the same to it.

The old example can now end with its result, but on three cores of a loaded machine most runs of 600 states did not. A stall still voids a round, and the run then ends about 6 s later with `over_receiver_limit`. Other runs [stayed refused](groups-stay-refused-for-delay.md).
One run of the first version had no void set in 400 groups. With the machine's load near 40, the final one showed no gain: 74 void sets in 319 groups, against 19 in 141 with late choices allowed. It has yet to be measured on a quiet machine.

**Test.** `test_a_group_with_rounds_to_spare_chooses_none_that_it_may_not_finish` and `test_a_hub_is_refused_while_a_sensor_stays_away_after_a_void_set`.
