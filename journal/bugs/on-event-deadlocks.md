# `on_event` could deadlock a blocking client

**Found by.** Model-run testing of the clients. The second form came from a review of the first fix.

**How it showed.** Two clients stopped for ever if each `on_event` used the other's order. So did one client, if the
program called `acknowledge` under a lock that `on_event` took too.

**Cause.** `on_event` ran under the client's lock, which every call takes.

**Fix.** It runs outside that lock. Other threads write nothing meanwhile, so it still has a delivery before the node
does. If it waits for a thread that is itself waiting for an order, that thread ends the order at its deadline.
`order.cursor` is now read under the lock, as it could be caught half moved.

**Cost.** A call can return before `on_event` has had the event that ended its wait.

**Test.** tests/client/test_on_event.py, and `test_the_on_event_of_two_clients_can_each_use_the_other` in
tests/client/test_lifetime.py.

**What else was tried.** Letting go of the lock only for a call on another client mended the first form alone.
