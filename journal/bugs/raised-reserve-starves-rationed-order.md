# A raised reserve starved a rationed order

**Found by.** Model-run testing of the core.

**How it showed.** It went on in rounds of 3 qubits, not 15, and failed on an idle link.

**Cause.** A restored order was rationed by the present reserve.

**Fix.** Its record keeps its part of the qubits, as in restart-on-dim-link-shrinks-booking.md.

**Cost.** A raised reserve applies to new orders only.

**Test.** tests/virtual/test_returning_orders.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
