# An error in a qlink caller's loop left its request running

**Found by.** Model-run testing of the connectors.

**How it showed.** The request kept its booking for 7 days, and the receiver waited.

**Cause.** The exception detached the order before the adapter's generator was finalised and could cancel it.

**Fix.** The adapter's orders, which no later client can resume, are cancelled however their client closes.

**Cost.** None.

**Test.** `test_an_error_in_the_caller_s_loop_cancels_its_request` in tests/client/test_connectors.py.
