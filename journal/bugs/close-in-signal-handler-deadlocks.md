# `close()` in a signal's handler could deadlock

**Found by.** Model-run testing of the clients.

**How it showed.** About one SIGTERM in five hung the program.

**Cause.** `close` joined the client's thread, which waited for the lock that the interrupted call held.

**Fix.** `close` does not wait if its own thread has the lock. The exit handler stays registered until a join has
happened, so verdicts still get out.

**Cost.** None.

**Test.** `test_closing_from_inside_a_call_does_not_wait_for_that_call` in tests/client/test_lifetime.py.
