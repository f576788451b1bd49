# A stalled hub blocked a shared sensor

**Found by.** An independent test of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** One hub was paused or killed between its choice and its verdict. The sensor stayed in `measure`, and another hub's groups failed.

**Cause.** The wait for the outcome had no bound while the node answered.

**Fix.** The wait ends in `RoundInDoubt` after `timeout_s`, or after 400 ms if another chosen set waits. A flat 400 ms would raise for every slow sync, even where nobody needs the sensor.

**Test.** `test_an_overdue_outcome_keeps_no_sensor_from_another_group`.
