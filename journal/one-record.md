# One record of a machine's hand-overs

**The problem.** On a full machine and on hosts that are short of CPU, orders failed 1.6 to 5 times as often as stated. The risk of stalls came from the nodes' timers, and a full machine only subtracted it from the stated chance, down to the confidence.

**The risk now comes from real hand-overs, counts in full, and can refuse an order. Chances are true once a flood is two seconds old. They are still too high in its first moments.**

Real runs shared their machine with other work, so single runs differ by 20%. Runs on two or four CPUs played side by side with their controls. The commit "Try a record of hand-overs, with switches for patience, margins and the pace" has the switches and the tracing.

## What a trace showed

Each end of each hand-over was traced in `tidewater --load 10 --scale 0.5` on 16 CPUs.

| Hand-overs that took over | 4 ms | 8 ms | 16 ms | 32 ms | Stored orders fulfilled in 6 s |
|---|---|---|---|---|---|
| As shipped | 12% | 3.3% | 0.6% | 0.05% | 6,960 |
| With a limit of lateness of 3 ms | 38% | 18% | 6.6% | 1.7% | 6,250 |

- About four fifths of a slow hand-over is the node's wait for a CPU.
- **A looser pace serves fewer orders.** The idle CPUs are not free, as [an earlier entry](idle-cpus.md) found too.
- Orders of eight lone pairs had 3.6 heralds each, which were 60% of all heralds and 70% of the misses. Pairs that last under 45 ms did not wait for each other at all, just when CPU was short.

## The design

- link/hand_overs.py counts the heralds that are read over 4 ms late, and the applications that take pairs so late, in six lengths. It replaces link/stalls.py and `Plan.doubt`.
- One node's or link's stalls count once. Applications count only up to twice the nodes' stalls, and as no longer than the longest of those. Without that last bound, one late reader had other links' orders of confidence 0.99 refused. Nothing counts unless timers run late too. So no faulty part can shut a machine.
- The memory grows with the spell, up to 8 s. The risk is multiplied by up to four while the machine's failures exceed those stated.
- The pace's limit of lateness follows the missed hand-overs, from 0.66 to 1.43 ms. That replaces the supervisor's guess at a busy disk.
- A link's debt is a second estimate, which refuses an order if it is below the confidence. It was raised to the confidence before.
- On a full machine, lone pairs wait as long as makes heralds and failures together cheapest. They also get a set timer if they last under ten holds, and not only under four.

## What each part gains

| Change | Before | After |
|---|---|---|
| Lengths in place of an exponential tail. Misses of lone pairs foretold from one trace, where 16 happened. | 9 | 19 |
| Patience by cost. Heralds for eight lone pairs. | 3.7 | 2.4 to 2.7 |
| A margin for stalls on lone pairs, which gives some of that back. The time that the tightest 1% have. | 9 ms | 13 ms or more, with 2.9 heralds |
| The set timer. Missed orders on links whose pairs last 30 to 50 ms, in neighbouring runs. | 41 of 994 | 16 of 1,153 |
| A first guess from two nodes' late timers. Failed and stated on 40 quiet virtual links. | 10 and 2.8 | 12 and 10.5 |
| All of it, when light traffic jumps to a flood on two virtual CPUs. Failed and stated in 160 lives. That was a known issue, whose demand `test_a_flood_after_light_traffic_fails_few_orders` now has. | 294 and 21 | 65 and 63 |
| An order's whole time counts as three hand-overs. `prompt`'s failed and stated, with each process stopped for a fifth of the time. | 46 and 15 | 22 and 23 |

The limit that follows the misses was not measured by itself. Fixed limits of 0.7 and 1.1 ms differ by [2.4% of the goodput](writers-apart.md).

## Against the commit before

Each cell pools runs that played side by side.

| Case | Failed and stated, before | After | Goodput, as a ratio |
|---|---|---|---|
| `field` on four CPUs, each process stopped for 5 or 20% of the time, four runs | 134 and 48 | 105 and 96 | 1.02 |
| `tidewater --load 10 --scale 0.2` on two CPUs for 8 s, four runs | 29 and 13 | **22 and 16** | 0.95 |
| `tidewater --load 10 --scale 0.125` on four CPUs, four runs of a late draft | 104 and 69 | 78 and 93 | 1.09 |
| Two virtual CPUs that lose a third of their time, 32 lives | 566 and 631 | 408 and 390 | **0.91** |

On two CPUs the excess lies in the first two seconds. In virtual time `fleeting` and `quick` end exactly as before, and `overload`, `crowded`, `uneven`, `rough`, `field` and `bright` within half a percent.
[Sixteen busy hosts](busy-hosts.md) have their own entry. There this design failed 1.25 to 1.7 times what it stated, where 0.6.0 failed 1.7 to 2.8 times, and some runs of both had late outcomes. **But it fulfilled about 0.85 times as many orders, and its nodes took a tenth more CPU time.**
The loss is nearly all in orders with deadlines of 50 ms, which are refused for the risk of stalls although those that get in fail only about 2% of the time. So the risk is probably too high just after a burst, and too low before one.

## What failed

| Option | What happened |
|---|---|
| Half of a full machine's one delay, since the record has the tail | More sets got in, and single runs served a quarter more. But on one virtual CPU, whose waits stay under 4 ms, twice the stated number failed. |
| Batches of four fifths of the memory | No fewer heralds. |
| A limit of lateness of up to 2.2 ms while few hand-overs are missed | 62% of the orders against 61% under made-up stalls. Most of those refusals are for a true risk to deadlines of 50 ms, and not for the pace. |
| A limit that follows the long stalls, whether or not orders miss | It falls to its least on a host that withholds CPU time, where the plans already avoid the misses. |
| Counting every miss towards the limit | A busy link chooses narrow margins. The pace fell by a fifth, and as many missed. |
| A memory of 8 s from the start | On a host that withheld 29%, a flood's first burst had all stored orders refused for 7 s. |
| A first guess that also lengthened the memory | Three virtual lives of eight admitted 100 orders in place of 800. The draft on sixteen hosts had this fault. |
| The mean of two machines' stalls in place of the greater, with a gentler excess | On sixteen hosts 72% were fulfilled, but 2.3 times the stated number failed. |
| A pace that is never tighter than before | On sixteen hosts it fulfilled no more. |
| One debt for all of two applications' orders | Long shots that failed just as stated had a third to a half of their easy orders refused. Each confidence now has its own. |
| Forgetting a spell once its stalls are overdue among the hand-overs | It wiped the record between a flood's first two waves. |
| Counting late heralds while the timers are punctual | Uneven messages had large orders refused, which nearly all succeed. |
| Multiplying the forecast by the debt before judging it | Only orders with luckily low delays got in. The link served a seventh fewer, and as many failed. |
| Not using the timers' long waits at all | A node that waits 50 ms for every turn kept admitting a few orders to find out, and half of them failed. They still count if the usual wait is over 8 ms. |
| Refusing an untried flow's first order for its doubt | It refused the link's own counter-offers, and the next order was told more with nothing more known. With the doubt capped at 4%, uneven applications were told 0.79 for a true 0.67. |

## What is left

[A later design](steady-record.md) mends the swings, the refusals under mild stalls and the floor of the first chances.

- **The first second of a flood.** The orders of its first 15 ms are judged before anything is late. On 32 cores that lost a third of their time, a draft had 18 to 75 failures in that second, and hardly any excess later.
- **The record swings.** On two virtual CPUs that lose a third of their time, it put the part of stalled hand-overs at 0.33, 0.004, 0.22 and 0.006 within three seconds. A high figure refuses every order, so few hand-overs correct it, and it then fades until orders get in and fail.
  Of 32 such lives, two to four fail more orders than chance allows, where none did before, although they fail 424 against 428 stated in all. This is a regression, with an expected failure. It may also explain the goodput that busy hosts lose, so a steadier estimate is the next thing to try.
- **The record refuses too much under mild stalls.** `quick --load 4 --scale 0.3` ran on twelve CPUs, with each process stopped for 2% of the time, in stalls of 5 ms on average. It fulfilled 76% of its orders of 25 ms, and 71% of those of 17 ms.
  The code before fulfilled 100% and 95%, with true chances: 141 failed, against 141 stated. With no stalls both fulfilled 96% or more. These are single runs of seed 8213. This regression is probably why two full-sized runs of that seed failed their audits with `share_denied`.
- A change of the record makes the links plan again, which may be the tenth more CPU time on busy hosts. We did not measure that.
- The timers still drive the pace, as a flood of measured orders has no hand-overs. They also excuse slow syncs and name a refusal's cause. Each application still has its own lag.
- The doubt about an untried flow's applications still lowers its first four chances only as far as the confidence.
- `is_cpu_short` still chooses the patience, bounds the margin, and names a cause. It no longer changes what is counted.
- Measured orders take no risk from the record.
