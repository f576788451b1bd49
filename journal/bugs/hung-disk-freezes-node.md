# A stalled disk froze its node

**Found by.** An independent test of the core, on real processes.

**How it showed.** A sync did not return. The node answered nobody, its peer said `link_down`, and nothing was logged.

**Cause.** Quick syncs and all checkpoints ran on the node's own thread. The disk was judged only when a sync ended.

**Fix.** [One thread does every write](../one-writer.md). A write that is late is timed in steps of 250 ms, so that a pause of the process counts for one step. After four, the node tells its log, its peers and `status`.
The test also showed that an idle link refused measured orders for 17 s after one long sync, as in 0.4.0. The disk is now timed until that estimate is down again.

**What failed.** A timer for every sync cost CPU time, and [upset two marginal tests](../one-writer.md#what-we-met-on-the-way). So the watch begins at the node's next turn, which housekeeping brings within 2 s. At first the end of a stalled sync also
cleared the complaint, since one slow sample is passed over, and the log then alternated between the two states.

**Left.** Archived orders are still read on the node's own thread. A read that never returns stops the node, which then looks paused.

**Test.** `test_a_write_that_does_not_end_is_named_at_both_ends` in tests/virtual/test_disk_trouble.py.
