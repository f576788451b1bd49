# The adapter let in requests for any purpose

**Found by.** Model-run testing of the clients.

**How it showed.** A request for a purpose that nobody had put got a pair, and was then cancelled.

**Cause.** `accept` could name only senders, so the purpose was checked after the admission.

**Fix.** A pattern may end in what an order's ID must begin with, and the adapter's IDs begin with the purpose. Negative
purposes are received too.

**Cost.** An adapter can welcome at most 256 pairs of a node and a purpose.

**Test.** `test_the_adapter_lets_in_only_the_purposes_that_are_welcome` in tests/client/test_connectors.py.
