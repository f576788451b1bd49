# A slow disk was blamed on the CPU

**Found by.** Model-run testing of [the allowance for a starved node](starved-node-blames-others.md), which caused it.

**How it showed.** One end's syncs took 400 ms, and the other waited 15 ms at a time for a CPU. 37 of 37 refusals said `cpu`.

**Cause.** While either end had a spell of waits, every cause that is a delay became `cpu`.

**Fix.** `disk` stays, unless the slower sync is under eight of its own end's waits. Four were too few for a sound disk on a starved node.

**Test.** `test_brief_stalls_do_not_take_the_blame_for_a_slow_disk`.

**What is left.** With pauses of 400 ms, a disk of 1.5 s gave `disk_trouble` in only 13 of 72 refusals. A sound disk's sync can take
four such waits too, and a node's own clock cannot tell the two apart.
