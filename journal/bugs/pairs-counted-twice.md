# Measured pairs were counted each time that they were sent

**Found by.** Comparing the counters with the clients' own record, under load with kills, pauses, drains and reloads.

**How it showed.** After a node's pauses, `pairs` was up to 7% above what its applications had got. All other counters
agreed, in `status`, `refusals`, `/metrics` and the page.

**Cause.** A client that reconnects is sent its unacknowledged pairs again. Lost ones were counted too.

**Fix.** Only a pair's first sending with an outcome counts.

**Cost.** None.

**Test.** `test_pairs_that_are_sent_again_are_counted_once` in tests/virtual/test_counters.py.
Pairs that are sent after their client has given up still count.
