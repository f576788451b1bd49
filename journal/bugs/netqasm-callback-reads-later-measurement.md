# A NetQASM callback reads a later subroutine's measurement

**Found by.** An independent test of the fix to [nested callbacks](netqasm-flushing-callbacks-nest.md).

**How it showed.** Four posted subroutines measured 1, 0, 1 and 0 with `store_array=False`. After an earlier callback had flushed, their callbacks all read 0.

**Cause.** A callback's flush runs all later subroutines before any of their callbacks, and each subroutine uses the same register again.

**Fix.** This bug is open. Each waiting callback should see the registers as its subroutine left them.

**Test.** `test_a_callback_reads_its_own_subroutines_measurement` is an expected failure, and passes without the trigger.
