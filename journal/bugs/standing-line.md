# A running standing order had made "192 of its 4 pairs"

**Found by.** Model-run testing of the monitoring.

**How it showed.** In `explain`, and on the page.

**Cause.** All its sets were compared with the size of one.

**Fix.** Both count periods: see explain-says-every-pair.md.

**Cost.** None.

**Test.** `test_a_standing_order_is_told_by_its_periods` in tests/monitor/test_unknown.py.
