# After a new epoch, an order that had passed a long one went behind it

**Found by.** Model-run testing of the core.

**How it showed.** A station was away for 0.3 s. A measured order with 1 s of work and 5 s to do it in got nothing more.

**Cause.** Orders were put back as if they were new. The long one's reserve was reckoned afresh, and no longer let the
small one pass.

**Fix.** Each order goes back at the rank that it had. Its record says how far that is behind its deadline, which holds
on any clock and through a restart of the lead.

**Cost.** One more field in the record. A disk of an earlier release has none, and its orders go by their deadlines.

**Test.** tests/virtual/test_returning_orders.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
