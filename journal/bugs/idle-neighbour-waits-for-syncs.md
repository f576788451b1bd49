# A flooded node's idle neighbour waited for syncs that never came

**Found by.** A test on real processes, before the release.

**How it showed.** One link of a hub was flooded. On another, a modest application's orders for ten measured pairs took a median of 341 ms, where they had taken 33 ms before [syncs were shared](../measured-under-load.md).

**Cause.** Both ends put their syncs off if either of them shed load. The idle end had no other sync to share, so it waited out the whole leeway at each step. Stored orders' verdicts waited there for 100 ms too.

**Fix.** A node whose peer alone sheds load syncs at once. It still allows for the peer's wait, so it sends no more reminders. The median was then 58 ms in one run, and 189 to 238 ms in three others.

**What is left.** The flooded node still waits for its own next sync. If it only receives the flood, all of its syncs are put off for up to 100 ms, and each step waits for one. No order failed for that. A shorter leeway would share fewer syncs on a full machine, and we did not measure one.

**Test.** `test_a_flooded_node_s_idle_neighbour_waits_for_no_sync` in tests/virtual/test_shared_syncs.py. Its measured orders take 26 ms in place of 777, and its receivers of stored ones hear the outcome after 17 ms in place of 117.
