# A report had five times the physical capacity fulfilled

**Found by.** Model-run testing of the monitoring.

**How it showed.** With a burst of 30 sets and long deadlines.

**Cause.** Capacity ran to the last order, and fulfilments beyond it were counted.

**Fix.** Both run to the last fulfilment if that is later, and so does the rate of stored orders.

**Cost.** A 60 s replay's rates read about 0.3% lower than 0.2.0's for the same work.

**Test.** `test_a_burst_fulfils_no_more_than_the_link_can` in tests/bench/test_one_story.py.
