# A paused node's last rates were shown as new

**Found by.** Model-run testing of the monitoring.

**How it showed.** The history gained samples of 19 orders a second until the poll timed out.

**Cause.** Rates were dropped only when the poll returned.

**Fix.** A node whose poll has waited half a second gives no rate. A sample counts the nodes left out, and the page
marks its totals. "Promises kept" also divides before it rounds down, as it showed 99.9% with no failure.

**Cost.** None.

**Test.** `test_a_node_that_is_slow_to_answer_gives_no_rate` in tests/monitor/test_unknown.py.
