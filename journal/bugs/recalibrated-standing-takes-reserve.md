# A standing order took the whole of a smaller memory

**Found by.** Model-run testing of the disks.

**How it showed.** After its link lost qubits, newcomers were refused for as long as it ran.

**Cause.** An open order was checked with a reserve of 0.

**Fix.** One that cannot leave the reserve, even with its turns cut short, fails as `over_share`. No more than a
quarter is asked of it, since the reserve may have been raised after its admission.

**Cost.** A reserve that is raised from under a quarter can cost such an order periods, or end it.

**Test.** tests/virtual/test_restored_orders.py.
