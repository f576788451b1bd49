# Waiting requests could take 250 MB a connection

**Found by.** Model-run testing of the guards.

**How it showed.** Three connections sent 4,000 long lines each for a link that was down.

**Cause.** They were limited only in number.

**Fix.** An application may have 16 MiB waiting for one link.

**Cost.** None.

**Test.** `test_requests_that_wait_are_bounded_in_bytes` in tests/virtual/test_retry_or_repeat.py.
