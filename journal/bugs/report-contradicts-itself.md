# A report's plots and text counted different orders

**Found by.** Model-run testing of the monitoring.

**How it showed.** The plots had standing orders, and under `admit-all` "0 of 0 failed" stood beside 92 failures.

**Cause.** Each chose its own orders, and the audit skipped one that was admitted below its confidence before counting
it.

**Fix.** The plots leave standing orders out, and the audit counts such an order among all.

**Cost.** None.

**Test.** `test_the_plots_leave_standing_orders_out_as_the_text_does` in tests/bench/test_one_story.py.
