# Turns outlasted the hand-over

**Found by.** An independent test of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** Two groups at once on eight sensors, each 24 ms from its node, failed whatever their stated chance.

**Cause.** The turns added up the sensors' trips, and the chance allows only for the longest.

**Fix.** A `provisional` call waits for no turn. For other sensors, the hub [ends the single turns early](../results-wait-for-their-round.md#shorter-turns). Both kinds of sensor then got 24 groups of 24.

**Test.** `test_the_turns_of_many_far_receivers_fit_in_the_hand_over`, `test_a_provisional_sensor_waits_for_no_turn` and `test_a_receiver_that_takes_no_turns_gets_its_sets_at_once`.
