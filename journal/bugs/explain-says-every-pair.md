# `explain` said that a standing order got every pair

**Found by.** Model-run testing of the monitoring.

**How it showed.** It did so of one that was served in 31 of 100 periods.

**Cause.** There was one sentence for `fulfilled`.

**Fix.** A standing order is told by the sets that both applications have acknowledged, less those that either lost.

**Cost.** None.

**Test.** `test_a_standing_order_is_told_by_its_periods` in tests/monitor/test_unknown.py.
