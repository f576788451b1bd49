# A stall shut a qlink adapter out of a sound link for five minutes

**Found by.** A test on real processes.

**How it showed.** After a few slow measurements on one link, every request on another, whose pairs last 6 ms, got `NOTIME`.

**Cause.** One record of the measurements' times served all links, and a refused request adds nothing to it.

**Fix.** Each link has its own record. A margin is also allowed if the last 3 s alone would allow it.

**Cost.** An adapter that is always too slow has a few small requests expire every 3 s, which it used to refuse.

**Test.** `test_a_stall_keeps_requests_out_for_seconds_at_most` and the next in tests/client/test_qlink_troubles.py.
