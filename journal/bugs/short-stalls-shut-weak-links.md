# Short stalls get most orders on weak links refused

**Found by.** An independent test of the pooled stalls.

**How it showed.** `tunable --scale 0.5` was stopped for 12% of the time, for 4 ms on average. In three runs, 13 of 129 weak orders were fulfilled. Beside them, f5ec66ef fulfilled 123.
In a fourth run it was 8 and 38 of 56, but f5ec66ef also failed 7, so some refusals are right.

**Cause.** Not traced. The stalls' tail in `HandOver` probably takes too much of a life of 40 ms.

**Fix.** None yet.

**Test.** `test_a_weak_link_serves_through_short_stalls` is an expected failure.

**Since then,** [the pooling has been undone](stalls-fail-admitted-orders.md), and that test passes. No release had this bug.
