# A stored order's end on a full machine

**The problem.** A stored order took about 20 wake-ups of nodes, and the aim was 14. [Syncs that wake nobody](quiet-syncs.md) had saved turns but no CPU time, as their work only moved.
So we looked for steps whose work goes away with them. **Three such changes take about 6% off the nodes' CPU time while they shed load, and a third off their syncs.**
In the virtual cluster, an order with one hand-over then takes 14.7 turns in place of 16.7. The metro's mix takes 18 to 19, so **the aim is missed.**

## The ledger

A probe in each real node labelled every turn by its inputs, and a turn with several was shared equally among them. The figures are for each fulfilled order, with folders in memory, and include the work for measured and refused orders.
The full machine was `tidewater --load 10 --scale 0.5` on 16 CPUs, and the calm one `tidewater --scale 0.15`. The last column is a later run with these changes and the [measured orders' shared syncs](../docs/protocol.md#measured-pairs).

| Input | Calm: turns | Full: turns | Full: % of the nodes' time | Full, after: turns |
|---|---|---|---|---|
| Heralds | 2.8 | 3.0 | 16 | 3.0 |
| `ack` and `release` | 4.3 | 4.4 | 18 | 4.4 |
| `verdict`, which mostly has an `ack` with it | 0.5 | 0.5 | 2 | 0.6 |
| `order` and `Request` | 1.5 | 1.7 | 23 | 1.7 |
| `Serve`, `Accepted` and `Shared` | 1.7 | 1.4 | 9 | 1.1 |
| `Acked` | 1.0 | 0.8 | 2 | 0.8 |
| The end of a sync | 3.4 | 2.7 | 7 | 1.7 |
| `Decided` and `Synced` | 3.0 | 2.3 | 8 | 2.1 |
| Housekeeping, marks and shipping records | 2.2 | 0.7 | 4 | 0.7 |
| Measured pairs, probes and all other timers | 1.5 | 2.4 | 11 | 3.0 |
| **All** | **21.9** | **19.9** | | **19.1** |

| For each order | Calm | Full | Full, after |
|---|---|---|---|
| Syncs | 3.5 | 3.0 | 1.9 |
| Datagrams to the peer, and second copies | 8.0 + 7.2 | 7.6 + 6.9 | 7.1 + 6.2 |
| To the station, second copies, and bare acknowledgements | 2.9 + 2.5 + 3.0 | 2.2 + 2.0 + 4.0 | 2.2 + 2.0 + 4.0 |
| To the device | 4.6 | 6.5 | 6.6 |
| Datagrams that C handles alone | 2.3 | 2.8 | 2.7 |
| Lines from clients | 7.9 | 10.2 | 10.0 |
| Stored orders without a ticket | 0.31 | 0.11 | |
| Orders that leave the flat path | under 0.02 | 0.02 | |

A station took about 5 turns, and the applications about 6.6 runs of their processes. Nearly all orders without a ticket are their lanes' first, so they matter only in a short run.
`perf` gave the interpreter 72% of the nodes' time, and sending datagrams 5%.

## What each change gains

All nodes switched three designs on and off independently, every 0.5 s, within one replay of 75 s on a real disk. The CPU time includes the writers, and is taken over the stations' time in the same half second, which removes most of the host's noise.

| Change | Turns | Syncs | Nodes' CPU time | Applications' |
|---|---|---|---|---|
| The second disk's copy of a verdict shares the node's next sync. | −0.9 ± 0.3 | −0.71 ± 0.04 | **−3.9 ± 0.7%** | −0.9 ± 0.9% |
| `Shared` waits for the link's next datagram. | −0.7 ± 0.4 | | −1.3 ± 0.7% | −0.3 ± 0.9% |
| The receiver's last `ack` rides on its release. It lost. | −0.4 ± 0.3 | | −0.1 ± 0.6% | −1.2 ± 1.1% |

**The verdict.** The holder's node syncs it at once, and then sends it. The receiver's node waits up to 100 ms for a sync that something else needs, and about three in four find one. So no sync, write or turn is left to move elsewhere.
A power cut of both nodes still finds the verdict on the first disk, and the loss of the holder's machine finds it in the other node. Nobody is told of it before both disks have it.
The cost is that the receiver, look-ups and a closing client hear up to 100 ms later while a node sheds load. If the holder and its node's disk are lost, and the other node crashes within that time too, the order is `unconfirmed` or its ticket is in doubt. That took a sync's time before.
A calm node syncs too seldom to share, so it does not wait. Nor does a node whose syncs take over 10 ms, as the verdict would be on one machine for that long.

**`Shared`** only lets a lead offer the order to its receiver before the pairs come. A herald has always stood in for a lost one.

**Archivings are no longer counted as facts.** Each one made both ends send `Synced` after their nodes' next syncs, for which nobody waited. This change applies at any load, but both ends must agree on it, so it could not be switched within a replay.
With it and the others, an order brought 3.6 `Synced` messages in place of 5.3. At about 60 µs each, that is 1.5% of the nodes' time by calculation.

Together they ran in turn with their parent on 32 cores, on `tidewater --load 10` for 8 s with a real disk. Brackets have the CPU seconds that the host withheld, which explain most differences. Every audit was clean.

| | Orders a second | Kept, % |
|---|---|---|
| Before | 1,870 (31); 2,144 (31); 2,567 (8); 1,762 (22) | 99.57; 99.52; 99.28; 99.53 |
| After | 2,137 (30); 1,496 (60); 2,748 (2); 2,224 (22) | 99.49; 99.60; 99.30; 99.52 |

## What lost

| Design | Result |
|---|---|
| The commit "Try a receiver's last acknowledgement that rides on its release" | It is the third row above. The line's work only moves, the outcome comes a hold later, and the client protocol needs a new field. |
| No second copies until a process has seen a loss | Every built-in scenario loses 1% of its datagrams, so all 56 processes of a small metro had seen one. We had overlooked that. The copies cost about 2%, and it was not committed. |
| Both copies in one system call, which the kernel then splits | Not built. A firewall or a queue on the same machine would drop both together. |
| The verdict rides on the release. | Not built. A holder that died in its hold would leave the order `unconfirmed`, which is why it was taken out before. |
| The first disk waits too. | Not built. A power cut would then [lose a verdict](bugs/power-cut-loses-verdict-a-second-old.md) that had long been passed on. |

## What stands in the way

- **An order with one hand-over needs 13 turns:** the order, half a `Request`, `Serve`, half an `Accepted`, two heralds, the receiver's `ack`, `Acked`, the verdict, two releases, the first sync's end, `Decided` and `Synced`.
  Merging two of them saves under 1% of an order, as the third row above and the quiet syncs both show.
- **Each further hand-over costs about an eighth of an order,** counting both nodes, the station and both applications. Pairs that come one by one took 3.8 heralds an order, and 7 on links whose pairs last under 45 ms, where a full machine's plans let no pair wait. That is the [policy's](../docs/scheduling.md#stored-orders) choice.
- **Three of six runs in memory fell into another state,** with 24 to 26 turns and a sixth more CPU time for an order. In the one that we traced, orders waited in the nodes' lines, the nodes themselves refused 0.9 orders for each fulfilled one, and the probes that follow refusals took 2 turns. [It was a standing line.](standing-line.md)
