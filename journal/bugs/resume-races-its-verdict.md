# `resume` raised "already has" just after an outcome

**Found by.** Model-run testing of the outcomes saw it once, just after a deadline. With the peer down it happens every time.

**Cause.** A session refuses to resume an order whose verdict is not yet recorded, since it would forget that verdict. The call passed
that on as the application's mistake, though `resume` is the documented way to fetch late pairs.

**Fix.** The call waits for the verdict to be recorded, and raises `NodeUnreachable` after `timeout_s`.

**Cost.** Such a call takes about 10 ms more.

**Test.** `test_a_holder_can_fetch_the_rest_as_soon_as_its_order_has_failed` in tests/client/test_successors.py.
