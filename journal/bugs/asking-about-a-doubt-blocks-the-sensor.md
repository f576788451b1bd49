# Asking about a round in doubt blocks the sensor

**Found by.** An independent test of the fix for [a stalled hub](stalled-hub-blocks-shared-sensor.md).

**How it showed.** A sensor served two hubs, and one was paused just after the sensor had its set. `measure` raised `RoundInDoubt`, so the sensor asked `group_outcome`, as the manual says.
That call had not returned 14 s after the group's deadline, and the healthy hub got 0 of 30 groups. It got 32 of 32 when the sensor dropped the bits without asking.

**Cause.** The fix bounded only the wait inside `measure`, `operate` and programs. `group_outcome` has no time limit, and a paused hub gives no verdict.

**Fix.** `group_outcome` waits in the same code as `measure`, and raises `RoundInDoubt` by the same limits. A task that has nothing else to do can give it a `timeout_s`.

**Test.** `test_asking_for_an_overdue_outcome_keeps_no_sensor_from_another_group`.
