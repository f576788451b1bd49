# The last release's GHZ example can hang

**Found by.** An independent test of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** 0.4.0's `examples/ghz.py` never ended once a round had failed after a sensor took its set.

**Cause.** Its sensors call `receive_group` once for each group. A void set uses that call up, so no later round can count.

**Fix.** There is none yet, and none was built. A round counts only when every sensor's call has returned, so no call can wait to learn that it counts.
0.4.0 did wait, and so [fulfilled legs that no sensor got](../choosing-a-round.md), which was worse. A sensor must call again after a void set.

**Test.** `test_one_call_of_a_sensor_lasts_until_a_round_counts` is an expected failure.
