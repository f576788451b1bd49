# A sensor is not told of a void set if the hub is lost

**Found by.** An independent test of the fix to [unconfirmed rounds](unconfirmed-round-is-called-void.md).

**How it showed.** One sensor took its set, the other never did, and the hub was killed before its verdict. Without `provisional`, the first sensor's next `receive_group` behaved as after a good round. Release 0.4.0 hands out no such set.

**Cause.** The leg ends as `unconfirmed`, and `_report_a_void_set` forgets such a leg in silence.

**Fix.** This bug is open. The call should raise an error which says that the round may not have counted. `test_only_a_failed_round_is_said_not_to_have_counted` expects the silence, and would have to allow that error.

**Test.** `test_a_sensor_is_warned_of_a_set_that_may_be_void` is an expected failure, and passes without the trigger.
