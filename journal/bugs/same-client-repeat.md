# A client's repeat of its own fulfilled order failed

**Found by.** Model-run testing of the outcomes.

**How it showed.** After 300 other orders it was acknowledged again, and ended as `deadline`.

**Cause.** The node took any `order` from the holder for a retry.

**Fix.** The record keeps `submitted`. Only the same client and submission is a retry, and any other request gets the
status.

**Cost.** 9 bytes in a record.

**Test.** `test_a_later_request_of_the_same_client_gets_the_status` in tests/virtual/test_retry_or_repeat.py.
