# A restart on a dim link took most of a booking

**Found by.** Model-run testing of the core.

**How it showed.** A key order kept 15% of the link where it had booked 60%. A later one was admitted, and the first
failed.

**Cause.** Its part was worked out again as if it had been admitted at the calibrated rate.

**Fix.** The order's record keeps the part that it was admitted with, as `allotted`. Older records are treated as
before.

**Cost.** One more field in a record.

**Test.** tests/virtual/test_returning_orders.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
