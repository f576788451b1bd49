# `drain` called a node drained that had restarted

**Found by.** model-run testing of the operator's tools

**How it showed.** It exited 0, and the node took the next order.

**Cause.** It asked once.

**Fix.** It checks each report, and asks again. The process is looked up only when it is to be stopped.

**Cost.** None.

**Test.** `test_a_drain_outlasts_a_crash` in tests/runtime/test_draining.py.
