# A handler's call deadlocked the client

**Found by.** An independent test of the core, on real processes.

**How it showed.** An alarm's handler interrupted a call, and waited for an outcome. No order of that client ever ended.

**Cause.** The handler waited with the interrupted call's lock, so the client's thread could not run.

**Fix.** Such a call raises `InvalidRequest` at once. Letting the lock go would show the client's thread a step that is half done. The script that found this must therefore catch that error.

**Test.** `test_a_handler_that_has_interrupted_a_call_cannot_wait`.
