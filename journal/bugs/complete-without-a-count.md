# A short bill was `complete`

**Found by.** A test on real processes.

**How it showed.** A new twin called a short pruned hour `complete`. After one lost disk, a bill with 216 of 615 orders was `presumed`. A store whose clock was behind, or that had taken a twin's clock, called an unheard hour `complete`.

**Cause.** `Known.coverage` subtracted known doubts from spans of time, and took any span of the last 150 s for a fresh one. Nothing compared the rows with the link's own record.

**Fix.** Each span [counts the link's orders](../counted-marks.md), and an hour is `complete` only if the store matches it. An hour that no span has closed needs an answer to the very question, also on the dashboard.

**Cost.** About 130 bytecodes and 11 bytes for each order.

**Test.** tests/records/test_proof.py, and `test_an_hour_is_complete_only_with_as_many_orders_as_its_link_has_counted` in tests/records/test_coverage.py.
