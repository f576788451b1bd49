# A second repeat got no pairs

**Found by.** Model-run testing of the outcomes.

**How it showed.** The first had timed out, and had made its client the holder unawares.

**Cause.** As in [same-client-repeat](same-client-repeat.md). Nor could a client give up a `resume`.

**Fix.** The same, with [`let_go`](detached-order-still-served.md).

**Cost.** None.

**Test.** `test_a_later_request_of_the_same_client_gets_the_status` in tests/virtual/test_retry_or_repeat.py.
