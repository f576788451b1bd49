# A node's histogram of waits fell when a link was removed

**Found by.** Model-run testing of the monitoring.

**How it showed.** Prometheus took that for a reset, and 20 new orders.

**Cause.** It was the sum of the present links' histograms.

**Fix.** The node keeps one of its own.

**Cost.** None.

**Test.** `test_a_node_s_waits_outlive_its_links` in tests/virtual/test_true_counts.py.
