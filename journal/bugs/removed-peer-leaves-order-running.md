# An order says `running` past its deadline after its requester's node is removed (open)

**Found by.** Model-run testing of [an earlier fix](removed-node-unconfirms-living-holder.md).

**How it showed.** The receiving program restarted during a key order. The requester's node died, the receiver's restarted, and the
first was removed. With 14% of the pairs made, the receiver waited for the retention time.

**Cause.** The restarted end may have an old disk, so it takes no receiver's word that the order was short.

**Why it stays.** Each of the two answers that it could give is wrong in a run that it cannot tell from this one.

- `failed`. We tried taking a later receiver's word. If that one slept while a third finished the order, and the disk then went
  back, the holder has `fulfilled` and the receiver `failed`.
- `unconfirmed` at the deadline. The removed node may be added again with its holder alive, which is the earlier bug.

The wait costs only time.

**Test.** checks/open_bugs/removed-peer-leaves-order-running.py shows it. `test_an_old_disk_fails_no_order_that_another_receiver_finished`
in tests/virtual/test_last_words_of_removed_links.py fails if a later receiver's word is taken.
