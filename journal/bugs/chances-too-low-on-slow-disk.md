# A short measured order's chance was wrong on a slow disk, both ways

**Found by.** The project's records (too low), and timing such orders in the virtual cluster (too high).

**How it showed.** With syncs of 30 ms, orders with 140 to 155 ms were all fulfilled, and 0 to 1% was stated. But where the
node's other links kept its disk busy, 0.95 was stated and 48% were fulfilled. With only the follower's disk slow, 0.92 and 24%.

**Cause.** The plan was a fixed time of five syncs and six round trips. The order really waits for four syncs, three if only one disk is
slow, and each may first wait for the one in progress. The follower also told the lead of its syncs when the slow figure
doubled, and never of the mean that rose after it.

**Fix.** Each log measures from when a record is urgent until it is on disk, to a sixteenth (`Saves`). The follower reports that with its commits. The plan
adds the four waits, and takes their spread, the syncs that only time a disk, and a lost message as variance.

**Cost.** Two fields more in `Delays`, and one in `Timing`. A lead knows nothing of the disk of a follower of 0.2.0 for these orders.

**Not fixed.** Within about a third of the usual time, the chance is still up to 0.35 too low on an idle slow disk. On one that is never idle, a chance below 0.5 is up to 0.15 too high.
A closing that could not beat its mean avoided some of that, but stated 0 where 0.85 was true. [A later plan](../measured-waits.md) removed the excess.

**Test.** tests/virtual/test_short_measured_orders.py. With only a tenth of the time to spare, two cases are still expected to fail. With
slow messages, 0.62 is stated and all are fulfilled.
