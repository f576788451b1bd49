# Measured and key orders on a full machine

**The problem.** `swarm` and the metro at 20 and 40 times its load should serve a quarter more than 0.6.0, and load 40 should keep 0.9 of the stored orders of load 20. Measured orders took 8.4 syncs again, since [the seal is synced](bugs/power-cut-loses-the-seal.md).
**They now make one or three syncs of their own while a node sheds load. That gains about 9% on a real disk, and nothing that we could measure in memory. Fewer reviews and tables gain 2 to 5% at load 40. These changes do not meet the targets.**

Unless a row says otherwise, runs are at a scale of 0.5 on 16 CPUs of a shared machine, with folders in memory.

## The ledger

Each node noted the inputs and the CPU time of every turn. A least-squares fit gave each kind of input its cost, and each turn a fixed cost of 90 to 130 µs. The figures for orders are estimates, as a sync's end names no order.

| A second, before the changes | `swarm` | Load 20 | Load 40 |
|---|---|---|---|
| Stored orders | 1,456 | 1,199 | 822 |
| Measured orders | 456 | 151 | 184 |
| Their batches | 455 | 247 | 331 |
| Key batches | | 175 | 240 |
| Hopeless orders that reach a node | | 88 | 132 |
| Reviews of bookings | | 267 | 439 |
| Tables of streams | 469 | 416 | 589 |
| Syncs | 5,535 | 4,507 | 4,322 |
| The nodes' turns | 30,300 | 26,700 | 22,700 |
| Cores of nodes, stations, applications and recorders | 9.6, 1.7, 1.8, 0.2 | 9.4, 1.5, 1.9, 0.3 | 9.4, 1.5, 2.1, 0.4 |

| For one | Turns | Datagrams | Syncs | The nodes' CPU time |
|---|---|---|---|---|
| Brief order of `swarm` | 28 | 48 | 6.3 | 6 ms, where a stored one takes 4.3 |
| Order of 100 pairs in one batch | 30 | 47 | 8.2 | about 8 ms |
| Further batch, or key batch | 8 to 15 | 8 to 24 | 2 to 4 | 2 to 3 ms |

Those counts are from calm virtual links. At load 40, a refusal for `cpu` that the library repeats costs the applications about 70 µs, which is 0.6 cores in all. Only about one such refusal in twenty-five reaches a node. The rate readings of measuring links take an eighth of the stations.

**Stored orders fall from load 20 to 40 mostly because the mix changes.** Every flow may cause equally much work. A flow of calibrations orders once in three seconds at load 40, so it gets most of what it asks for, while busy flows of stored orders get no more than before.
There are also twice as many key orders, which cost CPU time for hours after their one admission. Together the two take about a fifth of the nodes' time at load 20, and a third at load 40. Each step also costs a tenth to a quarter more there, as the orders spread over more links.

## What changed

To cancel the host's noise, all nodes switched one change on and off every 2 s within a replay of 22 to 32 s. Each cell has the ratio of on to off, with its standard error.

| Change | Run | Syncs an order | Turns an order | The main threads' time an order | Stored orders a second |
|---|---|---|---|---|---|
| Shared syncs | Load 10, on a real disk | 0.79 ± 0.01 | 0.95 ± 0.03 | 0.98 ± 0.03 | **1.09 ± 0.05** |
| | Load 20, while the host withheld a core | 0.66 ± 0.03 | 0.97 ± 0.05 | 1.01 ± 0.06 | 0.97 ± 0.08 |
| | `swarm` | 0.77 ± 0.01 | 0.95 ± 0.01 | 1.02 ± 0.02 | 0.98 ± 0.02 |
| Fewer reviews and tables | Load 40 | 0.99 ± 0.01 | 0.96 ± 0.03 | 0.94 ± 0.03 | 1.05 ± 0.04 |

**Shared syncs.** While either end sheds load, a batch and a seal wait at each end for the node's next sync, and so does the second copy of a `fulfilled` verdict. `link/leeway.py` bounds each wait by 250 ms and by an eighth of the order's spare time.
No sync is left out, and nobody hears of a step before both disks have it. The first copy of a verdict does not wait, because a crash of its host would then leave the order `unconfirmed`.
It costs a measured order up to four such waits on a full machine, and its receiver one more. A calm link pays about 350 bytecodes for a measured order, and 50 for a stored one.

These ran in turn on 32 cores, for 7 s. Brackets have the CPU seconds that the host withheld, which explain most of the differences.

| | Before | With shared syncs |
|---|---|---|
| Load 40, stored orders a second | 1,284 (19); 2,069 (2); 1,404 (29) | 1,683 (15); 1,390 (21); 2,008 (3) |
| `swarm`, orders a second | 3,197 (18); 3,962 (1); 3,346 (9) | 3,900 (3); 2,065 (58); 4,258 (1) |

**We had expected 5 to 7% in memory, from the cost of a sync's start and end.** But what follows a sync for each link still runs, and in `swarm` about a quarter of the waits end with a timer's turn. As with [quiet syncs](quiet-syncs.md), the work moves. Only a real disk is spared something.

**Fewer reviews and tables.** The first two of these are in the table's last row, where they took the reviews from 532 a second to 162, and the tables from 849 to 600.

- A booking that the link's gaps keep well ahead of its line is reviewed only for its last pair, or after a silence. It was reviewed every second, and nineteen reviews in twenty found nothing.
- A stream that has had its count stays in the table beside others, as it already did when alone.
- A booking that is within two batches of its end keeps a weight that would fall. In virtual time, with the mix of load 40, that took 573 tables to 446. We did not time it.

## Against 0.6.0

These ran in turn for 5 to 7 s, with all of the changes above, while other work shared the machine. They show no gain, and some were clearly worse. Brackets again have the withheld seconds.

| Orders a second | 0.6.0 | Now |
|---|---|---|
| `swarm` | 1,807 (1); 2,238 (0); 1,827 (1); 1,801 (1) | 1,514 (1); 1,313 (13); 1,250 (12); 1,579 (3) |
| Load 20, stored | 1,253 (1) | 1,209 (1) |
| Load 40, stored | 1,344 (0) | 958 (5) |

So we ran `swarm` twice more on a later commit. It gave 1,698 (2) and 1,621 (8) with shared syncs, 1,311 (4) and 1,834 (3) without, and 1,196 (9) and 1,350 (2) on a commit from before this work. Such single runs cannot tell a fifth.

## What we did not build

| Option | Why not |
|---|---|
| One sync for the seal and the verdict, or the seal on one disk | A power cut, or a lost disk and a crash, then give the order two outcomes or void a fulfilled key. [Only a disk can tell](brief-streams.md#the-seal-is-synced-again). |
| A wait for the opening's syncs | It would save another 6% of the syncs at load 10. But it delays the answer, and takes time that the stated chance has counted on. |
| Batches of a third of the time left, in place of a fifth | It would save about 3% of the nodes' time at load 40, where a calibration has two batches. A restart would lose more of the order's time. |
| No review after a plain acknowledgement | About 1% by the ledger, for a special case in the general path. |
| No prompt acknowledgement of a table, a batch or the last `Acked` | About 1% of `swarm` in all, and each needs another watch for its loss. |
| Ends that empty a warm memory without the station's word | An end cannot tell an unbound half from one whose herald is on its way. |

## What stands in the way

A measured order is three rounds of agreement, or four with its opening, and each is needed by a promise. Admitting all kinds of order takes 14% of the nodes' time, and no other kind of input has much over a tenth.
The change of the mix alone leaves load 40 about 0.85 of the stored orders of load 20. For 0.9, calibrations and keys would have to cost far less, or get less than their share of the CPU.
