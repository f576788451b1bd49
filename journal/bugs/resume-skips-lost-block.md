# A resumption skipped lost positions in silence

**Found by.** Model-run testing of the clients.

**How it showed.** About 2,000 positions after a cursor never reached the application.

**Cause.** A client that only resumed had acknowledged them as lost, and the next skipped to the node's cursor. A cursor
also counted lost blocks that the loop had not given.

**Fix.** Skipped positions come as one lost block, with `skipped` set. A cursor stops at the first block that was not
given.

**Cost.** That block has no pair IDs, as the nodes have dropped them.

**Test.** `test_positions_between_a_cursor_and_the_nodes_come_as_lost` in tests/client/test_sure_outcomes.py.

**What else was considered.** Waiting for the application to acknowledge lost blocks would stall programs that skip them
with `auto_ack=False`.
