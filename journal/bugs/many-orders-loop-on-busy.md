# A client with many unanswered orders was thrown out again and again

**Found by.** Model-run testing of the clients.

**How it showed.** It had 5,000 for a peer that was down, and its node restarted.

**Cause.** It repeated them all at once, past what may wait at the node.

**Fix.** They are repeated through a window for each link, as verdicts are.

**Cost.** None.

**Test.** `test_a_client_with_thousands_of_unanswered_orders_keeps_its_other_links` in
tests/virtual/test_retry_or_repeat.py.
