# The figures after windows and the work on CPU time

**The field's waits and shares hold. Every CPU target is still missed,** and a full machine on a real disk keeps fewer of its admitted orders than 0.5.0 does.
[Where the time goes](where-the-time-goes.md) has the limits. [Nodes](node-cost.md), [admission](plain-orders.md), [stations](station-cost.md) and [idle CPUs](idle-cpus.md) each say what was tried, and what stands in the way.

## Beside 0.5.0

213bd31f ran in turn with db392d99, on seeds 7371 to 7373, on a virtual machine of 32 cores that ran nothing else. Each cell has the three runs in order.
A † marks a run from which the host withheld 15 CPU seconds or more. That hit the new code more often, so its later runs on a full machine say little. Every audit was clean.
These runs are shorter than the targets ask, and count from a quarter of their length, so more of their orders lack a ticket.

| Run | Figure | 0.5.0 | Now | Target |
|---|---|---|---|---|
| `town`, 20 s | `prompt`'s wait at p50, ms | 17.6†, 16.5, 17.9 | 5.9, 5.6, 7.9† | half: met |
| | the same at p99 | 42.5†, 31.3, 32.6 | 15.9, 16.1, 21.4† | half: only by the medians |
| | `prompt` orders fulfilled, % | 97.2†, 99.97, 99.87 | 100, 100, 99.98† | 99.9: met |
| `field`, 24 s | the worst kind, % | | 99.90, 99.77†, 99.94 | 99.9 pooled: just met |
| | `prompt`'s p99, ms | | 15.3, 31.3†, 13.4 | 20: met but for one run |
| `quick`, 14 s | orders of 9 ms fulfilled, % | | 99.8, 84.8, 92.8 | **95** |
| | the worst other kind, % | | 100, 99.8, 99.9 | met |
| `tidewater`, 8 s, on disk | the service's cores | 3.91, 3.76, 3.95 | 3.64, 3.39, 3.20† | **0.6 of it**; it is 0.87 |
| | the applications' cores | 0.55, 0.53, 0.60 | 0.60, 0.52, 0.52† | **0.7 of it**; it is 0.94 |
| | memory, MB | 5,199, 5,174, 5,172 | 4,910, 4,892, 4,885† | no more: met |
| `--load 10`, 6 s, in memory | stored orders a second | 2,346, 2,434, 2,228 | 2,564, 491†, 2,141† | **3,400** |
| | kept, % | 99.3, 99.5, 99.5 | 99.25, 96.4†, 99.4† | **99.3** |
| The same on disk | stored orders a second | 1,669†, 1,652, 767† | 2,275, 1,080†, 951† | **twice** |
| | kept, % | 99.6†, 99.3, 98.7† | 98.7, 98.6†, 98.6† | **99.3** |
| `swarm`, 5 s | orders a second | 3,076, 2,645, 2,675 | 4,227, 725†, 1,755† | **twice** |
| `exchange --load 3`, 5 s, in memory | stored orders a second | 3,802, 3,552, 1,654† | 4,650, 1,438†, 3,334† | **1.6 times** |

`quick` follows the withheld time closely. Three more runs of 10 s lost 8 to 38 CPU seconds, and fulfilled 25 to 69% of the orders of 9 ms, with clean audits.
55c7cffb ran between them, and fulfilled 0% and 44% when it lost 42 and 14 s, and 99% when it lost 0.5 s.

## The floors and the conditions

Each ran once at 7e969d96, with seed 7401 and a clean audit. The small ones ran four at a time, on eight cores each. **Bold** misses its target.

| Run | Measured |
|---|---|
| `overload`, and `--load 2` | 0.971 with 98.8% kept; 0.992 with 98.3% |
| `rough`, `uneven`, `crowded`, `tunable` | 0.968, 0.939, 0.803, and 70 sets a second |
| `overload` with `sync8+delay2.5+loss5`, `stall200`, `sync40` | 0.938 with 98.6% kept; 0.970; 0.969 with 99.0% |
| `crowded` with `sync40` | 94% of the modest orders |
| `fleeting`, virtual, with `delay1` and `delay2.5` | 0.871; **0.341** with **97.9%** kept |
| `rolling` | **97.79%**, with links back after 0.04 and 1.2 s |
| `storm`, `tidewater-serial` | Each met all its floors. |
| `fleeting`, `bright`, `pulse`, `exchange` | **84.8%**, **83.5%**, **98.4%** and **76.3%** |

The host withheld much CPU time during the last two of those. So all four ran again for 8 s on a quiet machine, in turn with 55c7cffb, on seeds from 7411.

| Run, % fulfilled | 55c7cffb | Now | Floor |
|---|---|---|---|
| `fleeting` | **88.0**, 89.1, 89.6 | **82.7**, **87.3**, 91.0 | 89 |
| `bright`, its worst kind | 99.96, **98.2**, **96.2** | 99.98, **98.2**, **97.0** | 99 |
| `pulse`, its worst kind | 99.6 | 99.4 | 99 |
| `exchange` | 99.99, 100 | 100, 100 | 98 |

**`fleeting` had got worse,** and `bright` misses on the same seeds before and after. [Both were traced later](floors-traced.md).
