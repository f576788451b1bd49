# An unaccepted order shut its receiver to all others

**Found by.** Model-run testing of the outcomes.

**How it showed.** After one restart an order had no answer until its deadline, and took the only place of a receiver
with `max_open=1`.

**Cause.** Adoption gave the order to a client, and only then checked limits that the order itself now exceeded.

**Fix.** The limits are checked before adoption, and the client that adopts an order accepts it. With no such client it
is refused after 3 s.

**Cost.** None.

**Test.** `test_an_order_that_a_restart_left_unaccepted_is_answered` in tests/virtual/test_told_is_safe.py.
