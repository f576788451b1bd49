# NetQASM callbacks that flush run inside each other

**Found by.** An independent test of the clients' fixes, on real processes.

**How it showed.** Four posted subroutines each had a callback that flushed and then noted its number. The numbers came out backwards. With 300, the role failed with `RecursionError`. Version 0.4.0 could not run this application at all.

**Cause.** On the worker's thread, `NetqasmConnection.block` runs the later subroutines together with their callbacks.

**Fix.** The later callbacks wait until the present one has returned. That also needs [each subroutine's registers to be saved](netqasm-callback-reads-later-measurement.md).

**Test.** `test_callbacks_run_one_after_another`.
