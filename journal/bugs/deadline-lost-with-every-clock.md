# A deadline is lost when every clock restarts

**Found by.** The seed search.

**How it showed.** An order was still `running` after its deadline. The station, both nodes and the holder had all
restarted, and nobody took it over.

**Cause.** Only a wall clock outlives that, and it may have jumped. Take an order with 300 s left. In one run the outage
lasts 301 s, and the wall clock is right. In another it lasts 1 s, and the wall clock comes back 300 s ahead. Every disk
and every clock then reads the same. The first order should fail, and the second must be there for a new holder.

**Fix.** No answer but "cannot tell" is true in both, so look-ups [say that](../overdue-orders.md). The nodes keep the order, as failing it early loses work and a late failure misleads no
running client: one that kept its clock restates the deadline, and ends the order by it.

**Cost.** Such an order keeps its place for its whole `deadline_ms` again, and makes no pairs until it is taken over.

**Test.** tests/virtual/test_every_clock_lost.py has both runs.
