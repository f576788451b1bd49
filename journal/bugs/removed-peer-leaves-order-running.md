# An order says `running` past its deadline after its requester's node is removed

**Found by.** Model-run testing of [an earlier fix](removed-node-unconfirms-living-holder.md).

**How it showed.** The receiving program restarted during a key order. The requester's node died, the receiver's restarted, and the
first was removed. With 14% of the pairs made, the receiver waited for the retention time.

**Cause.** The restarted end may have an old disk, so it takes no receiver's word that the order was short.

**What could not be done.** `failed` would be wrong in a run that this end cannot tell from this one. We tried taking a later
receiver's word. If that one slept while a third finished the order, and the disk then went back, the holder has `fulfilled`.

**Fix.** `unconfirmed` is true in both runs. The receiver is told it once the deadline has passed and the other node has been out
of the network for 15 s. [The design](../overdue-orders.md) says what that costs a node which returns later.

The test found a second cause. An end that had read the link's clock before the removal still took the deadline for unknown, and
allowed the order its whole time again on top of the true deadline.

**Test.** `test_a_restarted_receivers_end_gives_an_outcome_soon_after_the_deadline` in tests/virtual/test_settling_removed_links.py.
`test_an_old_disk_fails_no_order_that_another_receiver_finished` in tests/virtual/test_last_words_of_removed_links.py fails if a
later receiver's word is taken.
