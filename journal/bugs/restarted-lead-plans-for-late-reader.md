# A restarted lead planned a standing order for its late reader

**Found by.** The seed search: `standing` 881243.

**How it showed.** After its lead restarted, an order with a stated share of 0.99 missed 45 of 53 periods. Its reader took 30% of its sets late.

**Cause.** A plan that misses the share gives way to one for the order's first delays. The lead had those only in memory, so after a
restart they were the present ones. The margin grew from 8 to 30 ms of a life of 35 ms, and hardly any set could gather.

**Fix.** A standing order's record keeps how long its applications took over pairs at its admission. Its other first delays are
still the present ones after a restart. Falling back on a plan for a prompt reader was weighed but not tried: on a dim link, an order
that was admitted with a slow reader would then lose every set.

**Cost.** A few bytes in the record.

**Test.** `test_a_restarted_lead_does_not_plan_for_a_reader_that_has_turned_late` in tests/virtual/test_missed_periods.py.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
