# A starved node called its slow disk a shortage of CPU

**Found by.** It was left over from [an earlier fix](slow-disk-blamed-on-cpu.md).

**How it showed.** With turns of 400 ms and syncs of 1.5 s, 255 of 256 refusals said `cpu`. With turns of 100 ms, 77 of 271 did.

**Cause.** The node's loop timed each sync, with all of its own waits, and so had to excuse four long waits.

**Fix.** The sync's thread times it, and one wait is excused. Now 48 of 262 and none of 272 say `cpu`. With a sound disk, turns of 400 ms get 69 refused.
A sync that a machine's [stalls](stalls-fail-admitted-orders.md) explain is put down to the CPU.

**A wrong guess** was that the kernel's count of waits would be best. These are a small real program's medians in ms, beside three busy loops. Its file was in memory, and a sleep stood for the slow disk.

| A sync is timed | Sound disk | Disk of 300 ms |
|---|---|---|
| by the loop | 104 | 359 |
| less the kernel's waits of the sync's thread | 97 | 355 |
| less those of both threads | 5 | 23 |
| by its own thread | 0 | 300 |

**Left.** Beside a busy loop, 2 of 2,121 real orders still blamed a sound disk, against 20. A part that does not run for 0.6 s is called `link_down`: its peer
has heard the same as from a dead one. We found no other `link_down` in eight lives each of nine kinds of starvation.

**Test.** `test_long_stalls_do_not_take_the_blame_for_a_slow_disk` in tests/virtual/test_starved_nodes.py.
