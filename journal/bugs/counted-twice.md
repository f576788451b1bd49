# One order was counted as both refused and failed

**Found by.** Model-run testing of the monitoring.

**How it showed.** With the follower paused.

**Cause.** The verdict that follows a refusal for want of an answer was counted too.

**Fix.** A verdict is not counted for a request that was refused.

**Cost.** None.

**Test.** `test_an_order_that_is_refused_for_want_of_an_answer_is_counted_once` in tests/virtual/test_true_counts.py.
