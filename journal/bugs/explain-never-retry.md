# `explain` said that a refusal was not worth a retry

**Found by.** Model-run testing of the monitoring.

**How it showed.** The client had been told to try again in a second.

**Cause.** The look-up made up a quote of its own.

**Fix.** It uses the function that made the refusal.

**Cost.** None.

**Test.** `test_a_receiver_s_refusal_is_recalled_with_its_time_to_retry` in tests/virtual/test_true_counts.py.
