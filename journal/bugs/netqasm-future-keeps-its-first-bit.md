# A future kept its first bit

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** A compiled subroutine ran 24 times, and its future gave the first bit each time. Also, an entry whose index was a future read as entry 0, and `a ^ b` of two registers' futures took `b` for 0.

**Cause.** The SDK keeps the first value that is read. A future is an `int` whose own value is 0.

**Fix.** netqasm/futures.py reads the memory each time, and resolves indexes and operands. Python's own lists read an `int` without asking it, so `[10, 20][m]` needs `int(m)`, as on every back end.

**Test.** `case_futures_that_are_used_again` in tests/netqasm/sdk_cases.py, and the random subroutines, which now reuse, change, log and index by futures.
