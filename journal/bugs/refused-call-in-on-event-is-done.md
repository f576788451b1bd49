# A call in `on_event` raised `InvalidRequest`, but was sent

**Found by.** An independent reading of the clients.

**How it showed.** The node got the request of a call that had raised.

**Cause.** The client checked its thread only when the call began to wait.

**Fix.** A call that sends a request is checked before its first step.

**Test.** `test_a_call_that_on_event_may_not_make_sends_nothing`.
