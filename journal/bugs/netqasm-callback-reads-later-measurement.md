# A NetQASM callback reads a later subroutine's measurement

**Found by.** An independent test of the fix to [nested callbacks](netqasm-flushing-callbacks-nest.md).

**How it showed.** Four posted subroutines measured 1, 0, 1 and 0 with `store_array=False`. After an earlier callback had flushed, their callbacks all read 0.

**Cause.** A callback's flush runs all later subroutines before any of their callbacks, and each subroutine uses the same register again.

**Fix.** Three ways to serve a blocking flush in a callback each gave a wrong result: it ran too early, it enclosed later callbacks, or it overwrote their registers. Refusing it was the next answer. But the overwritten register needs no callback: any outcome that is read after a later flush shows it. So a subroutine now saves the outcomes in its registers as it ends, and the flush is served, with the later callbacks put off.

**Test.** `test_a_callback_reads_its_own_subroutines_measurement`.
