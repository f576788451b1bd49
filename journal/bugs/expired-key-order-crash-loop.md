# An expired key order crashed its node at every start

**Found by.** Model-run testing of the guards.

**How it showed.** With two key orders open, the lead was stopped until one's deadline had passed. Each start then
ended in `OverflowError`.

**Cause.** Admission checks an order once. Restoring took those checks for granted, and gave the expired order a
weight that no message could hold.

**Fix.** `Admissions.may_serve` says whether an order is served, waits or fails on the link as it is, and `job_of` is
the only way back into the policy. Weights are capped. As a last defence, an exception in the policy fails one order
and is logged, and any test in which that happens fails.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
