# Pruning dropped late orders, and hid its own gap

**Found by.** A test on real processes.

**How it showed.** A full store billed 1,867 of 6,038 orders that came late. A month whose first days were gone was `complete`, and an application was not told that its rows were pruned.

**Cause.** Frozen sums did not say which orders they had, so later rows were left out. Pruned days were cut from the gaps unless `--since` named them.

**Fix.** Frozen sums keep the runs of their orders' numbers, and other rows are added. A period that reaches into dropped days is `incomplete`, and an application's answers name the `pruned` time.

**Cost.** Pruning reads each row's number. `--per total` without `--since` is `incomplete` once a day has been dropped.

**Test.** `test_orders_that_come_after_their_hour_was_pruned_are_billed_once` and its neighbours in tests/records/test_bounds.py.
