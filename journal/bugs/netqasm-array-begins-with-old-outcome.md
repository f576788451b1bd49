# An array began with an old outcome

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** `new_array(init_values=[m])` took the outcome from before the latest measurement into `m`.

**Cause.** The SDK fills all arrays as the subroutine begins.

**Fix.** The builder stores each future where the call was made. A future that has no value by then fails with the SDK's `NoValueError`.

**Test.** `test_an_array_begins_with_the_outcome_as_of_its_call` in tests/netqasm/test_futures_and_rounds.py.
