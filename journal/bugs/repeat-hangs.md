# A repeat of a stored order never returned

**Found by.** Model-run testing of the outcomes.

**How it showed.** The peer was down.

**Cause.** It polled for the outcome with no limit.

**Fix.** One limit covers the whole repeat: `timeout_s` and 3 s. Then it raises `NodeBusy`.

**Cost.** None.

**Test.** `test_a_repeat_of_a_stored_order_gives_up_while_the_peer_is_down` in tests/client/test_successors.py.
