# Two hubs' groups blocked each other

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** Two hubs ordered groups from the same two sensors at once. Many failed in twos as `handover_missed`.

**Cause.** The manual's sensor waited for `group_outcome` between two calls of `receive_group`. Each sensor then waited for a round that needed the other's next call.

**Fix.** At first only the manual's sensor was changed. Sensors that several groups need now [take turns](../results-wait-for-their-round.md).

**Test.** `test_sensors_that_await_each_outcome_serve_two_groups_at_once` and `test_a_receiver_that_two_groups_need_gets_no_set_before_its_turn`.
