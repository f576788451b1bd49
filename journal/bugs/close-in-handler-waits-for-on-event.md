# `close()` in a signal's handler waited for ever for `on_event`

**Found by.** Model-run testing of the clients.

**How it showed.** A program that logged from both threads hung on SIGTERM, and left its order running.

**Cause.** The handler ran while the main thread had the log's lock. `close` waited for the client's thread, where
`on_event` waited for that lock.

**Fix.** `close` waits for 2 s at most. The client finishes closing once the handler has let go of the lock, and the
exit waits for that.

**Cost.** Such a `close` takes 2 s.

**Test.** `test_nor_for_a_lock_that_its_caller_keeps_from_on_event` in tests/client/test_lifetime.py.
