# One huge order crashed a node under wfq

**Found by.** Model-run testing of the guards.

**How it showed.** 10^9 pairs with a confidence of 0 ended each start in `OverflowError`.

**Cause.** Its rank was its mean time, which had no bound.

**Fix.** Ranks are capped, and nothing is admitted below a chance of 1%.

**Cost.** Orders with a smaller chance are refused, whatever their confidence.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
