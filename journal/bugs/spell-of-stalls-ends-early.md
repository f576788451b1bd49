# A starved node took a few punctual timers for the end of its spell

**Found by.** The suite, when the fix in idle-link-withholds-last-ack.md moved a few syncs.

**How it showed.** With turns of 700 ms, a sound disk was called too slow, and orders were refused as `disk_trouble`.

**Cause.** A spell ended as soon as fewer than three of the last 12 timers were late. A node that gets a CPU runs several
timers on time, so its spell kept lapsing. The test had passed by the luck of its seed.

**Fix.** A spell lasts until none of those timers is late.

**Cost.** It ends about 0.2 s later.

**Left.** With such turns, 20 of 30 seeds still have some refusals that are not put down to the CPU, where all 30 did.
In the four that we looked at, those were 1 to 4 of 60 orders, all `link_down`.

**Test.** tests/virtual/test_starved_nodes.py, where one such seed is an expected failure.
