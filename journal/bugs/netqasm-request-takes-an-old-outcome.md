# A request for pairs takes a future's old value

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** `m` was flushed as 0, and `m.add(16)` followed. `create_measure(rotations_local=(m, 0, 0))` then measured with no rotation, and gave no error. A flush that does not block is no help. 0.4.0 gives the same bits.

**Cause.** `EntRequestParams` resolves its futures when the call is made, before the pending commands have run.

**Still open.** No fix has been tried. The call could refuse a future with a pending write, as it refuses one with no value.

**Test.** `test_a_request_is_rotated_by_a_futures_latest_value` in tests/netqasm/test_open_futures.py is a strict expected failure, with a control.
