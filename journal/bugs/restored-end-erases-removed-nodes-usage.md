# A restored end erased the usage of a neighbour that had been removed

**Found by.** An independent test of upgrades and restores.

**How it showed.** A follower was restored while its lead was out of the network. When the lead came back with its own disk, a row of 11 fulfilled orders became one unconfirmed order at both ends.

**Cause.** An end that was alone added its open orders to its own copy of the shared row, under a version above all of the lead's.

**Fix.** Such an end changes no shared row. It [sets each order aside](../usage-of-lone-ends.md), and its peer settles them in the next catch-up.

**Cost.** None.

**Test.** The first two tests in tests/virtual/test_usage_of_old_disks.py. The second is seeded, and passed 600 seeds.
