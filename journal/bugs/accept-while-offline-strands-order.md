# An `accept` on a broken connection never brought back a detached order

**Found by.** Model-run testing of the clients, on real processes.

**How it showed.** A receiver detached a key order, and called `accept` while its connection was down for 0.3 s. The order never came
back, and failed at its deadline.

**Cause.** `let_go` with `offer_again` was said once, and dropped while offline. The node went on thinking that this client had declined
the order. A receiver that gave up on a `resume` lost that line in the same way.

**Fix.** Each new connection is told it, like any other `let_go`, until the order has come.

**Cost.** None.

**Test.** tests/virtual/test_asking_again.py.
