# A sensor that followed 0.4.0's manual kept void sets

**Found by.** An independent test of the [choice of rounds](../choosing-a-round.md).

**How it showed.** After another sensor's pause, it had more groups than the hub, and nothing told it.

**Cause.** `receive_group` kept its name, but now returns before the verdict.

**Fix.** A later call raises `GroupFailed` for each void set that the application has neither released nor asked about, unless it passed `provisional=True`. Without that argument, the error would race with a `group_outcome` in another task. The error was first an `InvalidRequest`, which wrongly said that calling again cannot help, and stopped a sensor that handled failed groups. A sensor that makes no further call is still not told. A required `provisional` would close that gap, but would stop every earlier sensor.

**Test.** `test_a_sensor_that_trusts_a_void_set_is_told_by_its_next_call` in tests/client/test_groups.py. The test after it is the gap's expected failure.
