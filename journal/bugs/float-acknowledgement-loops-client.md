# An acknowledgement of 1024.0 threw a client out again and again

**Found by.** Model-run testing of the clients.

**How it showed.** Its other orders failed meanwhile.

**Cause.** The position was checked only for its range, and then repeated on each connection.

**Fix.** It must be a whole number.

**Cost.** None.

**Test.** `test_a_position_that_is_no_whole_number_is_the_callers_mistake` in tests/client/test_sure_outcomes.py.
