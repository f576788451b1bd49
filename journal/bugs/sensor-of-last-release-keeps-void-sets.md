# A sensor that followed 0.4.0's manual kept void sets

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** After another sensor's pause, it had more groups than the hub, and nothing told it.

**Cause.** `receive_group` kept its name, but now returns before the verdict.

**Fix.** A later call raises `GroupFailed` for each void set that the application has neither released nor asked about, unless it passed `provisional=True`. Without that argument, the error would race with a `group_outcome` in another task. The error was first an `InvalidRequest`, which wrongly said that calling again cannot help, and stopped a sensor that handled failed groups. A sensor that makes no further call was still not told, so a set's [results now wait for its round](../results-wait-for-their-round.md). The first script stops at that error and ignores the bits, so it cannot pass. Its successor demands that the sets with bits are exactly the hub's.

**Test.** `test_a_sensor_that_trusts_a_void_set_is_told_by_its_next_call` in tests/client/test_groups.py. The test after it has a sensor that makes no further call.
