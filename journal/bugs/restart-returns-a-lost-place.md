# A restart of the lead gave an order back the place that it had lost

**Found by.** Reading the code, and then shown on the virtual cluster.

**How it showed.** A stored order's reader was away, and a key order was admitted into its time. The reader came back, and its order went last.
Then the lead restarted. The stored order went first again, and the key order missed its deadline. It was fulfilled if the follower restarted instead.

**Cause.** The record held only the place that the order was admitted with. A new lead takes an order that has a grant to be still in that place.

**Fix.** Each grant records the place that the order has by then.

**Cost.** One more field in `Granted`. Older logs have none, and leave the place as it was.

**Test.** tests/virtual/test_returning_orders.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
