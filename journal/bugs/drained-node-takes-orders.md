# A drained follower took a stored order

**Found by.** model-run testing of the operator's tools

**How it showed.** With 100 ms of delay, an order that was placed after `drain` was fulfilled.

**Cause.** Only the lead refused, once it had heard.

**Fix.** A draining receiver refuses what its lead has admitted, and a drain waits for the node's own requests that are
under way.

**Cost.** None.

**Test.** `test_a_drained_follower_takes_no_order_that_its_lead_admits_unawares` in tests/runtime/test_draining.py.
