# An array began with an old outcome

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** `new_array(init_values=[m])` took the outcome from before the latest measurement into `m`.

**Cause.** The SDK fills all arrays as the subroutine begins.

**Fix.** The subroutine [fails, and names `new_array`](netqasm-request-takes-an-old-outcome.md). The first fix stored each future where the call was made, which [went wrong in loops and conditions](netqasm-array-in-a-block-treats-futures-apart.md).
The script that found this demands the new outcome, though its author allowed a refusal, so it now reports the error. The test demands that error for the same steps.

**Test.** `test_a_call_that_has_read_a_future_fails_if_a_write_was_yet_to_run` in tests/netqasm/test_futures_and_rounds.py.
