# `await_voids` and `close` overran their time

**Found by.** Model-run testing of the clients.

**How it showed.** With the node gone, `await_voids` took twice `timeout_s`. Closing a client that was connecting took
all of it.

**Cause.** Each look-up had a whole `timeout_s` of its own. A connecting client did not look whether it had been closed.

**Fix.** The look-ups share one limit. `close` ends a `connect` with `ClientClosed`, and a `connect` that is interrupted
closes its client.

**Cost.** None.

**Test.** `test_await_voids_keeps_to_its_time_when_the_node_falls_silent`,
`test_closing_a_client_that_is_connecting_ends_that_call` and
`test_a_client_whose_connecting_is_interrupted_does_not_live_on` in tests/client/test_lifetime.py.
