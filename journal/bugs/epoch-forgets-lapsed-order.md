# After a new epoch, an order that had lost its place took another's qubits

**Found by.** Model-run testing of the core.

**How it showed.** A set whose receiver had been away rightly waited for a key order that had been admitted meanwhile.
After any restart it was served at once, and the key order failed.

**Cause.** That it had lapsed was kept on its job, which an epoch drops, and in a table, which a restart drops.

**Fix.** `Places` keeps on each order the last admission that allowed for it. A lead that has restarted takes a stored
order with no grant to have lapsed, if a later one is open. Such orders go back after the rest, and only where they harm nobody.

That was not enough after a restart of the follower. The key order's reader had yet to return, so it protected nothing.
Measured orders now keep their part for the same 2 s as stored ones.

**Cost.** After the lead restarts, a hold that was waiting for its grant may have to wait for a later order.

**Test.** tests/virtual/test_returning_orders.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
