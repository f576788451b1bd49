# A worker thread's client never reconnected

**Found by.** Model-run testing of the clients.

**How it showed.** With a node placed by name, a client stayed disconnected once the main thread had returned.

**Cause.** asyncio looks names up in an executor that refuses work by then, and the dialler died of any error but
`OSError`.

**Fix.** client/dialling.py looks names up in a daemon thread, and keeps the last answer. The dialler survives any
exception.

**Cost.** None.

**Test.** `test_a_thread_redials_a_name_after_the_main_thread_has_returned` in tests/client/test_lifetime.py.
