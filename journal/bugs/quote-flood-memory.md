# Quotes grew a node without limit

**Found by.** Model-run testing of the guards.

**How it showed.** Eight connections sent 6,000 quotes a second each, with a deadline of 6 ms. The node grew by 150 MB
in 6 s.

**Cause.** A quote that was given up on left the table that had the limit, but stayed in its flow's line, which had
none.

**Fix.** The line itself holds at most 4,096. Past that the answer is `overloaded`, with the cause `cpu`. The flood now
costs 3 MB.

**Cost.** None.

**Test.** tests/node/test_small_print.py.
