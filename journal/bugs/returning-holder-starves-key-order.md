# A holder that had been away starved a later key order

**Found by.** Model-run testing of the core.

**How it showed.** The key order was told 0.999, and was left with a quarter of the qubits.

**Cause.** A stored order loses its place while its reader is away. On its return nothing judged its holds against what
had been admitted meanwhile.

**Fix.** If any order has been admitted since it lost its place, its holds are judged as a new order's. Until they are
affordable it has no place, and asks again four times a second. Judging every restored order would have made one wait
for orders that had allowed for it.

**Cost.** The order that was away can miss its deadline.

**Test.** tests/virtual/test_returning_orders.py.
