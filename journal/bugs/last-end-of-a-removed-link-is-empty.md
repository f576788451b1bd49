# A removed link's bill stayed unverified if its last end had lost its disk

**Found by.** A test on real processes.

**How it showed.** A node was removed while its neighbour was down, and the neighbour returned with an empty or restored disk. The bill advised starting both ends for ever.

**Cause.** Only an end with its own disk closed the spans. An empty one cannot tell whether they were closed long ago.

**Fix.** It tells the stores that no count will come. A store that lacks the link's closing span names the time since its last as a gap, as it does when both nodes have left.

**Cost.** None.

**Test.** The last two in tests/virtual/test_usage_of_old_disks.py.
