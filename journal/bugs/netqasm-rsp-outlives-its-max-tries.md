# A remote preparation outlived its tries

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** `create_rsp` succeeded although all its `max_tries` had missed the limit.

**Cause.** The SDK clears the results of a slow try in the other requests, but not in this one.

**Fix.** The subroutine clears the duration of a last try that was slow, and then fails as the others do.

**Test.** `case_slow_pairs_are_tried_again` in tests/netqasm/sdk_cases.py.
