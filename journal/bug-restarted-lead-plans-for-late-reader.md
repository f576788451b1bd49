# A restarted lead planned a standing order for its late reader (open)

**Found by.** The seed search: `standing` 881243.

**How it showed.** After its lead restarted, an order with a stated share of 0.99 missed 45 of 53 periods. Its reader took 30% of its sets late.

**Cause.** A plan that misses the share gives way to one for the order's first delays. The lead has those only in memory, so after a
restart they are the present ones. The margin grew from 8 to 30 ms of a life of 35 ms, and hardly any set could gather.

**Not fixed.** The first delays belong in the order's record. Falling back on a plan for a prompt reader was weighed but not tried:
on a dim link, an order that was admitted with a slow reader would then lose every set.

**Test.** An expected failure in tests/virtual/test_open_seeds.py.
