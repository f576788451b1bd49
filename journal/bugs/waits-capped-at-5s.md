# Waits of over 5 s were shown as 5 s

**Found by.** Model-run testing of the monitoring.

**How it showed.** A wait of 10 s gave 5,000 ms for every percentile.

**Cause.** The last bucket has no upper edge, and was given its lower one.

**Fix.** It is given the wait that the sum shows some order to have reached.

**Cost.** None.

**Test.** `test_a_wait_beyond_the_last_bucket_is_shown_as_it_was` in tests/monitor/test_unknown.py.
