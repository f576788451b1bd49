# An order's acknowledgements waited for another link

**Found by.** Model-run testing of the outcomes.

**How it showed.** It failed as `deadline` with all its pairs at both ends.

**Cause.** An `ack` joined any waiting request of its name.

**Fix.** It goes to the link on which its own connection reads the order.

**Cost.** None.

**Test.** `test_an_ack_does_not_wait_behind_a_namesake_on_a_link_that_is_down` in tests/virtual/test_retry_or_repeat.py.
