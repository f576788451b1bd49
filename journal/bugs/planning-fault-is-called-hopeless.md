# An error in planning was called hopeless

**Found by:** A review of the code.

**How it showed:** With a planted exception, an order was told never to retry, and the half-changed policy served on.

**Cause:** The guards only logged the error.

**Fix:** The order gets `catching_up`, and the lead puts every other job into an empty policy by its reservation. A reason of its own would be clearer, but earlier libraries do not know it. Rebuilding in a new epoch was tried first: it refused other applications' orders meanwhile, which `test_a_fault_in_planning_costs_one_order_and_is_logged` forbids.

**Test:** `test_a_half_changed_policy_is_rebuilt` in tests/virtual/test_restored_orders.py.
