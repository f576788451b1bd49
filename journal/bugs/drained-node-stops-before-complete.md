# A drained node stopped before its holder heard `complete`

**Found by** an expected failure in the virtual cluster's tests.

**How it showed.** A drained node stopped just after a short measured order's last acknowledgement, and stayed down past its deadline. The order failed, although both applications had all its pairs.

**Cause.** A drain waited only until the order was sealed. The holder is told `complete` a sync and a round trip later.

**Fix.** A sealed measured order is left to finish until it has a verdict.

**Cost.** If its holder is gone, the drain waits until the order's deadline, which is at most 5 s.

**Test.** `test_a_planned_stop_waits_until_the_holder_hears_that_its_order_is_complete` in tests/virtual/test_leaving.py.
