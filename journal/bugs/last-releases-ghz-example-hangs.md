# The last release's GHZ example can hang

**Found by.** An independent test of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** 0.4.0's `examples/ghz.py` never ended once a round had failed after a sensor took its set.

**Cause.** Its sensors call `receive_group` once for each group. A void set uses that call up, so no later round can count.

**Why one call cannot always do.** A leg is `fulfilled` only once the sensor's call has returned (promise 3). Pause the hub just then, until its pairs are too old to deliver (promise 2). That round is void, and a later one needs another call.
Release 0.4.0 returned the set after the verdict, and so [fulfilled legs that no sensor got](../choosing-a-round.md). Repeating the sensor's `measure` on a later set would give it bits of other pairs than it named (promise 1).

**Fix.** The example ends with an error after a void round. A client whose application stays away after a void set stops accepting timed orders. The hub gets a refusal that names the link and invites no retry. The hub cannot tell that by itself, as a paused sensor and its own lateness look the same to it.

On three cores of a loaded machine, most runs of 600 states did not end with their result. A stall voids a round, and the run then ends about 6 s later with `over_receiver_limit`. Other runs met [another bug](groups-stay-refused-for-delay.md).

**What failed.** All 16 void rounds of 454 had been chosen within 10 ms of their end. So in 927707ea a group with rounds to spare passed over such a round (`Gathering._may_count`). That cost one more quote for each link, up to 0.005 of the chance, and sometimes a round's time.
At first every group of four rounds asked for that quote while it booked. Groups of nine pairs were then refused in 7 tries of 17, against 2 of 18 before, so the final version asked only after admission. It showed no gain, and was removed:

| Void sets, in groups of 3 × 4 pairs | Passing over late rounds | Choosing them |
|---|---|---|
| The machine's load is near 40. | 74 in 319 groups | 19 in 141 groups |
| It is near 10, in three alternate runs of 150 groups each. | 0, 0 and 4 | 0, 5 and 0 |

**Test.** `test_a_hub_is_refused_while_a_sensor_stays_away_after_a_void_set`. `test_one_call_of_a_sensor_lasts_until_a_round_counts` is an expected failure.
