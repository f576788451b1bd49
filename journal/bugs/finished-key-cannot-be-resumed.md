# A finished key could not be resumed

**Found by.** Model-run testing of the clients.

**How it showed.** The holder died with every pair saved. Its heir got `HeldElsewhere`, and the receiver waited until
the deadline.

**Cause.** A sealed order cannot be taken over, since a new holder could contradict the old.

**Fix.** If an heir claims a sealed order before its deadline, the node records `fulfilled`. The old holder can have
said nothing else by then.

**Cost.** None.

**Test.** `test_an_heir_finds_a_sealed_order_fulfilled` in tests/virtual/test_one_reader.py.
