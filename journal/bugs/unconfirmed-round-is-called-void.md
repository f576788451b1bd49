# A sensor is told that an unconfirmed round did not count

**Found by.** An independent test of the clients' fixes, on real processes.

**How it showed.** A hub got its group and died, and its verdicts never reached its node. The legs were `unconfirmed`. A sensor's next `receive_group` raised `GroupFailed`, and said that the round had not counted, for the reason `deadline`. Version 0.4.0 made no such claim.

**Cause.** `_report_a_void_set` takes every outcome but `fulfilled` for a failure, and supplies a reason if there is none.

**Fix.** Only `failed` is reported so. `group_outcome` says whether a round is unconfirmed.

**Test.** `test_a_sensor_is_warned_of_a_set_that_may_be_void`.
