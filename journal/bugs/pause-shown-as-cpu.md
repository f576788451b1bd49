# A paused node's orders were listed as refused for CPU

**Found by.** Model-run testing of the monitoring.

**How it showed.** Their clients had had no answer at all.

**Cause.** They were judged after their deadlines, and any late order was blamed on the machine.

**Fix.** An order that is read after its deadline is not judged, and counts as failed by it.

**Cost.** None.

**Test.** `test_orders_that_a_paused_node_reads_too_late_are_not_blamed_on_its_machine` in
tests/virtual/test_true_counts.py.
