# Two moves of one node can leave its successor drained (open)

**Found by.** An independent test of the core, on real processes with etcd.

**How it showed.** One of two overlapping `move` commands said that nothing was changed. The successor stayed drained and paused for 12 s, until the next move, and an admitted measured order failed.
It did not repeat in two more runs of that seed, or in three runs of a script that aims at it.

**Likely cause.** The old node reports that it is moving, so `_drained_until_moved` does not count it as held. `_keep_drained` then follows it to its successor, and `_release_successor` runs only for held nodes. This comes from reading alone.

**Not tried.** The command could release the successor of every node that it has kept drained. No test shows the bug.
