# A far sensor makes a group's chance too high

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** One link needed most of the round for its set, and another link's sensor was 20 ms from its node. Several times as many groups failed as their chances allowed.

**Cause.** The choice must reach every receiver after the last set has come. A leg's chance allows only for that trip on its own link.

**Fix.** The hub's library asks each receiver's node for the trip, with `get_receiver`. It then has the nearer links quote a round that is shorter by the difference, and lowers each round's chance in that proportion. Those quotes are for a free link, so the proportion is only approximate on a busy one. A new term would be exact, but 0.4.0's sensors reject unknown terms, and the first round would have to wait for the answers.

The first attempt counted the receiver's lag twice, although a far client's lag already includes the way back. It stated 3.6 groups of 64 where 22 came. It now states 18.5.

**Cost.** Each group has one more question on each link. A link that is much nearer than the farthest gets two more quotes.

**Test.** `test_a_slow_sets_chance_allows_for_a_far_sensor_on_another_link`, which had 18 failures at p = 8e-8.
