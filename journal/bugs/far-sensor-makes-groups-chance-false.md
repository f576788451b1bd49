# A far sensor makes a group's chance too high

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** One link needed most of the round for its set, and another link's sensor was 20 ms from its node. Several times as many groups failed as their chances allowed.

**Cause.** The choice must reach every receiver after the last set has come. A leg's chance allows only for that trip on its own link.

**Fix.** This bug is open, and no fix was built. Only a link's lead knows its receiver's lag. It would have to tell the hub's library, which would pass the longest trip to every leg. That changes both protocols.

**Test.** `test_a_slow_sets_chance_allows_for_a_far_sensor_on_another_link` is an expected failure. It has 18 failures at p = 8e-8, and passes with a near sensor.
