# A noisy link delivered pairs that it knew to be poor

**Found by.** Model-run testing of the guards.

**How it showed.** After the rate was calibrated down, a waiting order for 0.9 got pairs of 0.71.

**Cause.** As in noisy-tunable-crash-loop.md.

**Fix.** The same.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
