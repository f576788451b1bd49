# An outcome that had been read changed later

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** Four rounds measured 1, 0, 1, 0 into one array entry, each through a new future. They printed those bits, and returned four zeros. Release 0.4.0 returned the bits.

**Cause.** The fix of [a future that kept its first bit](netqasm-future-keeps-its-first-bit.md) dropped the SDK's cache for every future.

**Fix.** A future that a subroutine has written keeps the first value that is read from it, until a subroutine that writes it runs again. Clearing the value as the call is made would not do, since a compiled subroutine runs many times. A future that is never written still follows its entry, which differs from 0.4.0.

**Test.** `test_an_outcome_that_was_read_stays_until_its_own_future_is_written` in tests/netqasm/test_futures_and_rounds.py. The random subroutines again read each future after all later measurements, and request two pairs at once.
