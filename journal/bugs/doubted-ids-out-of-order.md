# Pair IDs went back after a new client and two old disks

**Found by.** Model-run testing of the outcomes.

**How it showed.** A new receiving client was told of IDs from before those that its predecessor had.

**Cause.** The last acknowledged ID, by which a new client shows that disks are old, was only in a node's memory.

**Fix.** The record keeps it as its `landmark`, whenever it drops a commit.

**Cost.** About 20 bytes in an open record.

**Test.** `test_a_new_client_learns_the_last_pair_from_a_restarted_node` in tests/virtual/test_told_is_safe.py.
