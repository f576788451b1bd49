# A report had 5,000 pairs and 0 heralds a second

**Found by.** Model-run testing of the monitoring.

**How it showed.** With one measured order.

**Cause.** The rate's span ends at the last order.

**Fix.** If all orders come within a second there is no such span, and the figure is `null`.

**Cost.** None.

**Test.** `test_one_order_gives_no_rate_of_heralds` in tests/bench/test_one_story.py.
