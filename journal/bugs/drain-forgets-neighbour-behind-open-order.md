# A restart spoilt a neighbour's qubit, as its drain never asked while an order was open

**Found by.** Model-run testing of the operator's tools.

**How it showed.** A restart began while a stored order ran, and the neighbour held one of its qubits. The neighbour was paused
1.5 s later, until past the order's deadline. The restart went ahead within the qubit's hold.

**Cause.** An answer is out of date at once while an order is open, so the node did not ask. It then took the neighbour for one
that had been silent since the drain began.

**Fix.** It asks all along. Once the neighbour has answered, a hold may begin there until the order is over. Only an answer after
that cuts the wait short.

**Cost.** If the neighbour dies during such a drain, that waits for the order's hold after its deadline, though it may have had no pair.

**Test.** `test_a_peer_that_falls_silent_while_an_order_is_open_hides_no_hold` in tests/virtual/test_far_holds.py.
