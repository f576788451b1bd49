# A first `accept` holds up a `resume` (open)

**Found by** an independent test of hubs with a paused worker.

**How it shows.** A client's first `accept` waits for a paused worker, and an order comes in at a running one. The client's take-over at that running worker then waits too.

**Cause.** The home holds the incoming order back, and with it the lane's later pings. The take-over needs a `pong`.

**Why it is open.** No fix was built. Letting the pings pass is wrong, as a node takes a `pong` as proof that the client has read all earlier events.
The likely fix is that no worker takes an order under a first `accept` until all have answered. That needs a second round of bulletins, and changes when a returning receiver gets its orders.

**Test.** `test_an_order_that_waits_for_a_first_accept_holds_up_no_take_over` in `tests/virtual/test_stalled_workers.py` is a strict expected failure.
