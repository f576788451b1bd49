# An adoption overtook its own client's `resume`

**Found by.** The independent check's drill of lost hosts, once, on a loaded machine.

**How it showed.** After a take-over, a standing order's only receiver was told that two lost pairs were in doubt. The cause is inferred, and a test that forces it shows the same.

**Cause.** The client's `resume` was parked until an inherited grant had closed. If the node's housekeeping came in that same turn, it gave the unread order to that client afresh, which makes a client its own successor. Only one of the callers took care to handle parked requests first.

**Fix.** No order is adopted while a client that is still connected waits to resume it.

**Test.** `test_a_receiver_that_resumes_is_not_taken_for_its_own_successor`.
