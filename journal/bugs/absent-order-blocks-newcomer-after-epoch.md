# After a new epoch, a newcomer failed behind an order whose reader was gone

**Found by.** Model-run testing of the core.

**How it showed.** A newcomer was told 0.998 on an idle link, got nothing for 1.7 s, and failed.

**Cause.** An epoch put back even the orders that had lost their places before it. Holds behind such a place wait for up
to 2 s, and their chances did not count that.

**Fix.** Only an order that had a place keeps one; see epoch-forgets-lapsed-order.md. A lead that has restarted cannot
tell, so a newcomer's chance counts the wait until the readers are back.

**Cost.** For up to 2 s after an epoch, a hold with a near deadline can be refused.

**Test.** tests/virtual/test_returning_orders.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
