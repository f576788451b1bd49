# A client that resumed just before the deadline had its outcome 2 s after it

**Found by.** Model-run testing of the outcomes.

**How it showed.** A requester had saved every pair of a key order, and both nodes restarted. A new client resumed it 1 s before the
deadline, and the other node was then killed. The client said `unconfirmed` 2 s after the deadline.

**Cause.** Such a client is an heir: it cannot take the order over, and waits for the nodes' outcome. It was given at least 3 s for
that, whatever the deadline. An heir that was told no deadline at all had no timer.

**Fix.** An heir gives up a margin before the deadline, as a holder does. Only one that comes after the deadline gets the 3 s. One that
is told no deadline waits for the order's whole `deadline_ms`, which is the longest that can be left.

**Cost.** An heir that comes in the last moment says `unconfirmed`, where it might have heard `fulfilled` a little late.

**Test.** `test_a_client_that_comes_too_late_to_hold_an_order_has_an_outcome_by_its_deadline` in tests/client/test_outcome.py.
