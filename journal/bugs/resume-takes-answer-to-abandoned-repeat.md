# `resume` took the answer to an abandoned repeat for its own

**Found by.** Model-run testing of the clients, on real processes.

**How it showed.** A client repeated an order's ID while its node was paused, gave up, and resumed from its cursor. That raised
`HeldElsewhere`, while the node made it the holder. The order stood still.

**Cause.** The `status` that answers an `order` has no `claim`, and such a line was let through to an order that was being resumed.

**Fix.** Until its first answer, a resumed order heeds only a `status` with its own `claim`, as the protocol's page already said.
Nine scripted tests answered `resume` without one, which no node does. They now give it.

**Cost.** None.

**Test.** tests/virtual/test_asking_again.py.
