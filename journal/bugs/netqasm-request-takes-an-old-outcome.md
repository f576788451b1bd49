# A request for pairs takes a future's old value

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** `m` was flushed as 0, and `m.add(16)` followed. `create_measure(rotations_local=(m, 0, 0))` then measured with no rotation, and gave no error. A flush that does not block is no help. 0.4.0 gives the same bits.

**Cause.** `EntRequestParams` resolves its futures when the call is made, before the pending commands have run.

**Fix.** Every call that needs a future as a number leaves a check in the subroutine. If the future has another value there, the subroutine fails before the call takes effect, and the error names the call.
That covers requests, `new_array`, `get_future_slice` and `ValueAtMostConstraint`. A list of pending writes was not built, since it would miss a later write in the same loop, and another view of the entry.

**Test.** `test_a_call_that_has_read_a_future_fails_if_a_write_was_yet_to_run` in tests/netqasm/test_futures_and_rounds.py.
