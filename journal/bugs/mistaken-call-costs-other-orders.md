# A caller's `TypeError` cost other orders their pairs

**Found by** an independent test of [the fix for alarms](alarm-in-a-call-breaks-blocking-client.md), on real processes.

**How it showed.** One thread called `rotate(None, ...)` and caught the error. Other threads' orders lost pairs after 8 of 14 such calls.

**Cause.** The blocking client took every error but its own for an interrupt, and recovered by reconnecting.

**Fix.** It recovers from an ordinary exception only if the traceback has a signal's handler in it.

**What failed.** We first knew a handler only by the frame that it is given. Another independent test hung the client with a handler that says `del frame`. An installed handler's code now counts too.

**Test.** `test_only_a_handlers_error_costs_the_connection` in tests/client/test_interrupts.py.
