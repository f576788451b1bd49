# An array that is made in a loop or a condition treats a future unlike a number

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** With `m` flushed as 1, `new_array(init_values=[m, 1])` was called in a loop of three rounds, each of which added 1 to both entries. The array ended as `[2, 4]`. In a branch that was not taken, the future's entry was `None`. At 72a7385b both entries agree, so this is a regression of 58341f66.

**Cause.** `Builder.alloc_array` stores a future where the call was made, while the SDK fills in numbers once, as the subroutine begins.

**Fix.** That patch is gone. `new_array` takes the future's value as a number, and [fails if that was out of date](netqasm-request-takes-an-old-outcome.md).

**Test.** `test_an_array_begins_with_an_outcome_as_with_its_value` in tests/netqasm/test_futures_and_rounds.py.
