# Syncs that wake nobody on a full machine

**The problem.** [An end that wakes nobody](node-cost.md#an-end-that-wakes-nobody) gained a tenth at `tidewater --load 10`, but could tell a receiver its outcome seconds late. We built it with a bound, and asked for 5% more fulfilled orders.
**It saved up to a sixth of the nodes' turns, and no CPU time that we could measure. `swarm` gained about 3%, and the metro and the hub nothing, so it stayed out.**

## The design

It is the commit "Try verdicts whose syncs wake nobody while a node sheds load", and adds 80 lines.

- While a node sheds, the sync of a `fulfilled` verdict begins at once, but its thread does not wake the node. The next turn takes its end. A group's legs are left out.
- A timer bounds that wait at 40 ms, and at a third of the order's remaining time, as the peer may wait as long. The wait also ends when the sync fails, or when an order or another sync needs it.
- The two ends sync in turn on disks of up to 8 ms, where a calm node does so up to 2 ms. The verdict then travels with its `Synced`. So do a measured order's batches.

It has two costs. A verdict reaches the second disk up to 40 ms later. And an end waits 40 ms longer before it asks for a lost `Synced`, even one that an order needs. We would have mended the second before a release.

**A wrong guess** was that any turn which finds the sync unfinished may as well ask to be woken. In `swarm` the release comes before the sync's end, so half of those syncs woke the node after all.

## Orders a second

These ran in turn with 5ab01d3d on 32 cores, for 6 or 7 s, with folders in memory. Brackets have the CPU seconds that the host withheld during the whole run, which explain most differences. Every audit was clean.

| Run | Before | Quiet syncs | Only the syncs in turn |
|---|---|---|---|
| `tidewater --load 10` | 650 (228); **2,948 (1)**; 2,534 (22) | 1,553 (63); **2,912 (2)**; 2,728 (5) | |
| Kept, % | 97.55; 99.36; 99.26 | 99.33; 99.28; 99.36 | |
| `exchange --load 3` | 2,571 (46); **4,607 (0)**; 4,356 (2) | 4,364 (1); **4,472 (2)**; 3,837 (13) | |
| `swarm` | 1,432 (86); **4,084 (0)**; 3,668 (7) | 3,662 (7); **4,281 (1)**; 3,901 (6) | |
| `swarm`, on another machine | 3,294 (31); 1,945 (34); **4,016 (4)**; 4,003 (2); **4,212 (1)** | 2,617 (35); 3,562 (14); **3,979 (4)**; 3,766 (9); **4,356 (1)** | 2,551 (43); 3,876 (4); 3,577 (14); 4,203 (1); 4,132 (3) |

The bold pairs had the quietest hosts. In them the metro gave 0.99, the hub 0.97, and `swarm` 1.05, 0.99 and 1.03.
An earlier series had no such pair. Its metro gave 2,212 (18), 2,712 (2) and 2,179 (33) before, and 2,266 (22) and 2,290 (23) after. Its `swarm` gave 1,021 (77), 3,452 (10) and 1,282 (74), against 3,834 (3) and 3,713 (6). We lost its last run's figures.

## CPU time

To be rid of the host's noise, all nodes changed their design every 0.25 s within one replay of 45 s, at a scale of 0.18 on six cores. Each cell has the nodes' turns for a fulfilled order, and their main threads' CPU time for one as a ratio.

| Design | `tidewater --load 10` | `swarm --load 1.3` |
|---|---|---|
| Before | 21.6 | 15.0 |
| Quiet syncs | 19.7; 0.99 ± 0.02 | 12.5; 1.01 ± 0.01 |
| Those, and quiet syncs for measured orders with over 4 s left | 20.8; 1.04 ± 0.03 | 13.1; 1.02 ± 0.02 |
| Quiet syncs, and the last `Synced` rides on the link's next datagram with no bound | 19.2; 0.99 ± 0.03 | 12.6; 0.99 ± 0.02 |

We did not build a bound for the last row. A link of the full metro has two orders a second, so about one `Synced` in ten would find a datagram within 40 ms, and the rest would need a timer.

**We had expected each saved wake-up to be worth about 1% of an order.** But `perf` gave the kernel only an eighth of the busy time on those six cores, and the interpreter three quarters. On 32 cores the kernel has a quarter. A step's cold code seems to cost the same in whichever turn it runs.
The tenth of the earlier trial came from three runs of 6 s, and we did not repeat it. It also let the last lines to both clients wait for the link's next order, which no short bound allows.

## The ledger of turns

This is one run of `tidewater --load 10` on 32 cores, with quiet syncs, while the nodes shed. An order took 18.3 turns and 7.4 ms. A turn with several inputs was shared equally among them.

| Input | Turns for an order | Share of the nodes' time, % |
|---|---|---|
| A client's order, the follower's `Request`, and the line | 2.1 | 24 |
| A client's acknowledgements, releases and verdicts | 4.5 | 21 |
| Heralds | 2.9 | 15 |
| The peer's `Synced`, `Acked`, `Decided`, `Accepted` and `Shared` | 3.0 | 11 |
| The end of a verdict's sync | 0.8 | 5 |
| The end of any other sync | 0.9 | 3 |
| Timers for probes, news and shipping records | 0.6 | 2 |
| All else, of which no kind has 0.3 turns | 3.5 | 19 |

- **Refusals are small.** Half of the orders were refused, but the clients hold most of those back. Only 1.2 turns for each fulfilled order began with an order.
- **So are heralds for nobody.** The whole native module, which draws them, had under 2% of the busy time on the six cores.
- **Shipping records and the other timers** could ride too, but have 2% in all.

## What the seed search reaches

No draw of the search confines its processes, so none is short of CPU. We ran 120 seeds of the usual draw on one virtual CPU, each with a flood of 300 orders. Half of them had quiet syncs, and they failed only as they do without: the closing probe was refused as `overloaded`.
The commit's own test fails if the timer is taken out. We did not try it with hubs, groups or moves, as it had already lost.

**Without the quiet syncs, four of 400 such seeds failed the audit, and we did not trace them.** In seed 319 a client, which shared the one CPU, gave its outcome 0.8 ms late. Seeds 237, 276 and 371 had `share_denied`, with most of the flood refused as `overloaded`.
The audit may simply not allow for such a machine. Each seed had `confine(1, 400 * US)` until 0.3 s after its last order. Its flood was of single pairs with deadlines of 300 ms, within 1.5 s, on the link and application of one of its orders.
