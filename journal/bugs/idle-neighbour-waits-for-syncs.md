# A flooded node's idle neighbour waited for syncs that never came

**Found by.** A test on real processes, before the release.

**How it showed.** One link of a hub was flooded. On another, a modest application's orders for ten measured pairs took a median of 341 ms, where they had taken 33 ms before [syncs were shared](../measured-under-load.md).

**Cause.** Both ends put their syncs off if either of them shed load. The idle end had no other sync to share, so it waited out the whole leeway at each step. Stored orders' verdicts waited there for 100 ms too.

**Fix.** A node whose peer alone sheds load syncs at once. It still allows for the peer's wait, so it sends no more reminders. The median is now 58 ms, and the rest is the flooded node's own wait for its next sync.

**Test.** `test_a_flooded_node_s_idle_neighbour_waits_for_no_sync` in tests/virtual/test_shared_syncs.py. Its measured orders take 26 ms in place of 777, and its receivers of stored ones hear the outcome after 17 ms in place of 117.
