# Provisional sensors of two groups blocked each other

**Found by.** The developer who [shortened the turns](../results-wait-for-their-round.md#shorter-turns).

**How it showed.** Two sensors each took another group's set, and awaited its outcome before calling again. Both rounds failed.

**Cause.** A `provisional` call never waited for its turn, whatever its application did between calls.

**Fix.** It skips its turn only if it was made before the outcome of the last set's round, which shows that the application does not wait.

**Test.** `test_sensors_that_await_each_outcome_serve_two_groups_at_once`.
