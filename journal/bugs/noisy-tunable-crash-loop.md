# A hopeless order on a noisy tunable link crashed its node

**Found by.** Model-run testing of the guards.

**How it showed.** The lead divided by a setting of 0 at every start.

**Cause.** An order waited only if noise alone put it beyond the link, so one that was also hopeless was served.

**Fix.** It waits whenever the lowered calibration cannot make its pairs. See expired-key-order-crash-loop.md.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
