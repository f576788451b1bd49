# A full store called the hour of a running order `incomplete`

**Found by.** A test on real processes, with a key order beside 600 short ones, and both stores at their bound.

**How it showed.** The bill had every order, but said that some may have been lost, until the key order ended.

**Cause.** Among rows, only a lapsed order lacks its end. Among pruned sums, every unfinished order was taken to lack it.

**Fix.** A pruned hour's shortfall names its unfinished orders, and each question asks whether the link still has them.
So the hour turns `incomplete` when one lapses, although no row is left to make its sums stale.

**Cost.** A few bytes for such an hour.

**Test.** `test_a_pruned_hour_is_complete_while_its_order_runs` in tests/records/test_bounds.py.
