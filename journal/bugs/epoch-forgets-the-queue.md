# After a new epoch, a later hold took an admitted order's qubits

**Found by.** Model-run testing of the fixes to admission.

**How it showed.** After a restart of the follower, a stored order that had lost no pair failed as `deadline`. Either a
newcomer had been admitted meanwhile, or a hold that had been waiting behind it was served first.

**Cause.** An epoch empties the policy. A stored order went back only once its grant was closed and both readers were
there. The second case came with later-hold-slips-between-grants.md, as an order with no grant has none to close.

**Fix.** As an epoch starts, every open order but a standing one goes back, in the order of admission. A stored one
keeps that place for 2 s while its grant is closed and its readers return. Until it has a grant it holds back the holds
behind it.

**Cost.** An order whose reader does not return keeps others out for 2 s after an epoch. One whose reader takes longer
is treated as one that was away.

**Test.** tests/virtual/test_returning_orders.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
