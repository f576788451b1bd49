# Service levels counted legs and acknowledgements

**Found by.** Independent tests on real processes.

**How it showed.** An array that got every reading showed 80% failed. A standing order that missed 100 periods in an outage showed "21 of 21" served.

**Cause.** Each leg is an order with a row. The periods due ended with the last acknowledgement, and no client acknowledges a period without pairs.

**Fix.** The query that sums an hour keeps the library's legs apart, and only each group's best leg on the link counts. A cancelled standing order's periods run until its verdict, and each mark of the link has a running one's. Both leave out a second and two periods, so that a sound order misses none.

At first the store worked out a running order's age from two wall-clock times. A tester stepped the clocks by 300 s, and a sound order showed 84 of 1,571 periods served.

A flag from the holder could not mark a spare leg, as it does not know at a round's end whether the group will succeed.

**What is left.** A group whose legs were admitted in two hours counts in both. Sums that 0.6.0 has stored keep their figures.

**Test.** tests/virtual/test_true_reports.py.
