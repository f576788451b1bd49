# A first `accept` holds up a `resume`

**Found by** an independent test of hubs with a paused worker.

**How it shows.** A client's first `accept` waits for a paused worker, and an order comes in at a running one. The client's take-over at that running worker then waits too.

**Cause.** The home holds the incoming order back, and with it the lane's later pings. The take-over needs a `pong`.

**Fix.** The hold has a bound. After 0.1 s the home answers `ok` without the silent workers, so a new receiver also gets the orders of the other links, which used to be admitted and fail.
A worker that goes on might see an order before it reads that `accept`. The board counts such `accept`s, and while there are any the worker says `link_down` in place of a false `not_accepting`.

**Not chosen.** Letting the pings pass is wrong, as a node takes a `pong` as proof that the client has read all earlier events.
Taking no order until all workers have answered needs a second round of bulletins, and lets one paused worker keep a receiver from every link.

**Tests.** `test_an_order_that_waits_for_a_first_accept_holds_up_no_take_over` in tests/virtual/test_stalled_workers.py, and the test after it.
