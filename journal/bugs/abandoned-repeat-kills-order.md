# A repeat that was given up failed a healthy order

**Found by.** Model-run testing of the clients.

**How it showed.** The live holder got `history_lost`, or `cancelled`.

**Cause.** The client spoke as the holder of a request that had no answer, and the node took that for the order.

**Fix.** A `resume` or `verdict` about such a request names its `submitted`, and counts only if that request made the
order.

**Cost.** None.

**Test.** `test_the_verdict_on_a_repeat_that_had_no_answer_spares_the_order` in tests/virtual/test_retry_or_repeat.py.
