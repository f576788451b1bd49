# A repeat after `detach` got no pairs

**Found by.** Model-run testing of the clients.

**How it showed.** The same client repeated the ID, and the order failed at its deadline.

**Cause.** As in [same-client-repeat](same-client-repeat.md).

**Fix.** The same.

**Cost.** None.

**Test.** `test_a_client_can_repeat_an_order_that_it_has_detached` in tests/client/test_successors.py.
