# A detached order was still served

**Found by.** Model-run testing of the clients.

**How it showed.** The receiver got 78 pairs that nobody else did, and that were not void.

**Cause.** `detach` told the node nothing.

**Fix.** The new request `let_go`, which a client repeats on each connection. Each `resume` has a numbered claim, so
that the answer to one that was given up is not taken for a later one.

**Cost.** None.

**Test.** `test_an_order_that_its_holder_has_let_go_is_not_served` in tests/virtual/test_one_reader.py.
