# A window's orders counted both in it and beside it

**Found by.** Tests on real processes, in six ways.

**How it showed.** Idle links refused orders that fitted a window: a key order whose deadline was a second past its end, any hold if the application had a second window, a large order under any limit, and the guide's own groups. A window whose qubits were held counted double against a new window.

**Cause.** Each rule left a window out in its own way, or did not. An order that missed one of the tests for a fit was judged as a stranger, with its own unused window against it.

**Fix.** [A demand is charged once](../demands.md). The window covers what it can, and only what is left over is judged with the rest of the link. A reservation says whether its order is in its window, so a restart does not judge that again.

**Cost.** A reservation is one byte longer.

**Test.** tests/virtual/test_calendar_of_windows.py.
