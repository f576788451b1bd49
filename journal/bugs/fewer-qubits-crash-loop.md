# Fewer qubits crashed a node with a standing order

**Found by.** Model-run testing of the guards.

**How it showed.** After `qubits` was lowered below a standing order's set, each start ended in `ZeroDivisionError`.

**Cause.** A standing order was restored before any check.

**Fix.** It fails as `too_few_qubits`. See expired-key-order-crash-loop.md.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
