# A handler that raised one of entlink's errors hung the client

**Found by.** An independent test of the core, on real processes.

**How it showed.** An alarm's handler raised `NoOrder` inside a call. The client's thread then spun for ever.

**Cause.** The client guessed from installed handlers and their arguments whether an error was [an interrupt](alarm-in-a-call-breaks-blocking-client.md), and took no `EntlinkError` for one.

**Fix.** A caller's generators now run before the lock is taken. So any frame of the application in a traceback means an interrupt, and so does any error that no wrong argument could cause. An application's own collection that raises inside a call costs a reconnection, which is the safe mistake.

**Test.** `test_only_a_handlers_error_costs_the_connection`.
