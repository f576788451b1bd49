# An earlier client took its successor's place after a restart

**Found by:** model-run testing of an operator's work.

**How it showed:** A holder or a receiver that had been replaced reconnected to its restarted node. The successor's
acknowledgements were then ignored, so saved pairs turned void, or it got no more pairs and the order failed.

**Cause:** `_only_watches` spared only a receiving successor, and only one that was connected already.

**Fix:** It also covers the holder of an order that has its verdict, and spares the client that the record names until
this process has seen it leave or knows that it is dead. A disk can lack the note of the latest receiver, so a receiver
that was never told of its replacement yields only to one that is known to live, and not if the order is doubted.

**Cost:** If a successor on another machine dies during the restart, the earlier client only watches until it resumes
the order, or is offered it as an accepting receiver. A successor that the node has seen hang up is not spared.

**Test:** `test_an_earlier_client_that_is_back_first_only_watches` in tests/virtual/test_successors.py.
