# Groups with late sensors were refused for `cpu`

**Found by.** An independent test of groups, in one run.

**How it showed.** Nearly all groups were refused, many for `cpu`, when the sensors read legs with `receive`. Sensors that read each leg promptly in that way got 60 groups of 60. Sensors that awaited each leg's outcome before reading it had about 53 of 60 refused for `cpu`.

**Cause.** The refusal is right, as such sensors miss every set. But any wait of 1 ms at the node was blamed on the CPU, although the sensors took over 20 ms.

**Fix.** That wait counts only if it is over an eighth of the application's lag. Two guesses were wrong: that missed hand-overs made the machine seem late, and that late timers renamed the cause.

**Test.** `test_a_refusal_names_its_cause_and_ends_with_it`.
