# A saved key could not be resumed after both nodes restarted

**Found by.** Model-run testing of the operator's tools.

**How it showed.** The requester had every pair, and the receiver none. `resume` raised `HeldElsewhere`, and the
receiver ended as `unconfirmed`.

**Cause.** Old disks could have lost a `fulfilled`, so such a client may not become the holder. It was simply turned
away.

**Fix.** It reads on without holding. Once the order is sealed in time, the node [records
`fulfilled`](finished-key-cannot-be-resumed.md).

**Cost.** If the receiver never returns, that client hears `unconfirmed` after the deadline.

**Test.** `test_an_heir_that_has_every_pair_waits_for_the_receiver_after_both_nodes_restart` in
tests/virtual/test_one_reader.py.
