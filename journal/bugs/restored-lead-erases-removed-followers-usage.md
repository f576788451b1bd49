# A restored lead erased the usage of a follower that had been removed

**Found by.** An independent test of upgrades and restores.

**How it showed.** It showed [as for a follower](restored-end-erases-removed-nodes-usage.md), with the roles exchanged.

**Cause.** The cause was the same. Being the row's writer does not make a disk current.

**Fix.** The same rule holds for both ends.

**Cost.** None.

**Test.** The first two tests in tests/virtual/test_usage_of_old_disks.py.
