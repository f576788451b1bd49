# A node that was starved of CPU blamed its peer and its disk, and overstated its chances

**Found by.** A real-process test whose first order was sometimes refused, beside three busy loops on its core. Benchmarks on a
throttled core, and nodes with turns of 10 to 700 ms on the virtual cluster, showed the rest.

**How it showed.**
- A link whose parts all ran refused 9 of 160 orders as `link_down`, though they had 20 s.
- With a sound disk, 100 of 291 refusals were `disk_trouble`. Others had the causes `disk`, `delay` or `cold`.
- With turns of 30 ms, 21 of 24 admitted orders failed in 40 s, where their chances gave 0.9.

**Cause.** `entlink up` lowers the nodes' priority on a crowded machine, so beside three busy loops each has about 1% of a core and
waits over 100 ms for every turn. A node counted its timers' lateness only up to 5 ms, and only to limit orders a second. So it took
its own waits for a silent channel or a slow sync. Its chances rested on measured heralds, which it forgets while it refuses
orders. It then admitted the next as if it were well.

**Fix.** `link/stalls.py` keeps the lateness of the last 12 timers. Three of 10 ms or more are a spell, of which the follower tells its lead.
During one, a herald is taken to be no quicker than a timer. Four slow waits are allowed on top before a channel counts as
silent, or a disk as slow. A refusal for delays, or for want of an answer, has the cause `cpu`.

**Cost.** During a spell a dead peer is noticed later, by those four waits. After a stall a node wakes ten times a second, until 12
timers have been on time. With turns of 10 ms it fulfils 9 sets where it did 65, of 75 that it had admitted at 0.96.

**Test.** tests/virtual/test_starved_nodes.py. The real case now refused 0 of 160. On three idle cores, a quarter of
`overload` had 61 and 63% fulfilled, against 60 and 61% before.

## What is left

- An idle node has a timer only every 2 s, so the first orders of a spell can be told too much. A standing order that was admitted
  before it keeps its stated share, and misses it.
- Where a node cannot even answer by the deadline, or was stopped from outside, the audit says `share_denied`. Its records cannot tell
  that from a node that a flood keeps busy, which is a violation. So we added no excuse.
  In 12 later runs with random processes stopped for seconds, five had `share_denied`, `standstill` or `starved`, and none
  anything else. With the nodes' stops added to their records as pauses, all five passed.
- A node that is not late itself still calls a peer down that has not run for 100 ms.
- Beside one busy loop on their only core, three nodes of low priority fulfil none of `overload`'s orders. We left the priority alone, as
  [a full machine](../full-machine.md) needs it, and a process cannot take it back.
