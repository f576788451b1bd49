# A cancel ended as `deadline`

**Found by.** Model-run testing of the outcomes.

**How it showed.** The peer was down.

**Cause.** The holder waited for the nodes, and its timer ignored the cancel.

**Fix.** One function picks the holder's reason, with a cancel first. The holder of a stored order waits only 1 s for
the nodes.

**Cost.** For a resumable order the outcome still comes only when the peer is back, or at the deadline.

**Test.** `test_a_holders_cancel_ends_as_cancelled_while_the_peer_is_down` in tests/virtual/test_retry_or_repeat.py.

**What else was considered.** Saying `cancelled` once one node has it. If the holder then dies, and that node's disk is
lost before the peer returns, a new client fulfils the order.
