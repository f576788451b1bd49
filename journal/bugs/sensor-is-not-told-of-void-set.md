# A sensor is not told of a void set if the hub is lost

**Found by.** An independent test of the fix to [unconfirmed rounds](unconfirmed-round-is-called-void.md).

**How it showed.** One sensor took its set, the other never did, and the hub was killed before its verdict. Without `provisional`, the first sensor's next `receive_group` behaved as after a good round. Release 0.4.0 hands out no such set.

**Cause.** The leg ends as `unconfirmed`, and `_report_a_void_set` forgets such a leg in silence.

**Fix.** The call raises an error which says that the set may be void. One test now demands the exact error for each of the three outcomes, in place of the one that expected the silence.

**Test.** `test_a_sensor_is_warned_of_a_set_that_may_be_void`.
