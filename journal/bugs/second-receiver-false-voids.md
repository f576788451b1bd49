# A second receiver voided a set that the first had

**Found by.** Model-run testing of the clients.

**How it showed.** After a restart of their node, the second client reconnected first.

**Cause.** The node did not know who had been reading, and gave the order to the first `accept`.

**Fix.** The record names the receiving client. That one gets its order back at once. Any other waits 3 s after a
restart. Otherwise it waits 0.5 s, unless it has only just begun to accept.

**Cost.** A receiver that restarts with its node, and only accepts, gets its open orders 3 s later.

**Test.** `test_a_restarted_node_waits_for_the_client_that_was_reading` in tests/virtual/test_one_reader.py.
