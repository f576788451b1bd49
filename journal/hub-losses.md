# Where a hub's orders were lost

## The problem

Four targets were missed: `pulse`, `bright`, `exchange` under faults, and `exchange` with the hub held to one process. We counted the reasons for the lost orders, and traced the hubs.
Unless they say otherwise, the figures are single runs on a virtual machine of 32 cores. *Withheld* is the time that its cores waited for their host.
[The last section](#figures-with-all-these-changes) has the figures with all of these changes.

## A wrong guess

We suspected [pinning](cpu-affinity.md), as a pinned process cannot leave a CPU that is withheld. On a quiet host, `pulse` fulfilled 99.1 and 99.2% with it, and 98.9 and 99.4% without.
Nodes at full priority gave 99.3%, and sixteen workers 98.9%. We had no way to compare pinning on a host that withholds time. `bright` missed its target even in virtual time, where there are no CPUs.

## `bright`: devices that disagree

A link makes no pairs while its two devices run different rules. A [set timer](set-timer.md) is part of the rule, and a set has one where a stream has none. The lead hears of each new set a sync before the follower.
On the busiest link of seed 2, the rules differed for 0.91 of 8 s.

| That link, in virtual time | Sensing orders fulfilled |
|---|---|
| Before | 77.7% |
| A stream's pairs wait half as long for a shared herald | 78.6% |
| They wait the least time whenever other orders are queued | 78.8% |
| **No set timer on a fast link whose sets are young** | 91.3% |

On real processes, three seeds of 8 s then fulfilled 99.9, 98.6 and 96.3% of all orders. In virtual time they had fulfilled 99.5, 96.6 and 95.3% of the sensing orders before.
The last two seeds offer one link 4,400 pairs a second, and it makes about 3,900 while its qubits are held. Only refusing long orders to make room for short ones could help there.

## A restart

| Change | Gain |
|---|---|
| The hub parsed its own entry of `network.json` once for each link, and now does so once. | That took 45 ms. With the next row, a worker's first turn came after 86 ms, against 180. |
| The foreman listens for clients before it forks. | It was not measured alone. |
| An `accept` stirs only the links that have an order of its application. | It was not measured alone. |
| Twelve workers serve 256 links, in place of eight. | The hub fulfilled 95.3% outside its outages, against 93.7%. Sixteen did worse than twelve, as they started later. |
| Bulletins are rarer among more workers, and carry each other's answers. | With the rows above, 700 of 777 clients were back after 0.4 s, against 0.6. |
| A local client's ping is not believed while a crowd returns. | Believing them and telling the leads had taken 58 of a worker's first 495 ms of CPU time. Unlike [the first try](hub-restarts.md#greeting-the-clients), this hides no far client. |
| The work after a pause does not count as the cost of orders. | A hub of 41 links on four cores lost 3% of the next 0.8 s of orders, against 14%. Each figure is from twelve pauses, less one in which the machine's disk stalled. |

**A mistake.** The foreman at first only called `listen`. A connection inherits the options that its listener had when it came, so the first clients lacked `TCP_NODELAY`.
Their hand-overs took 40 ms for as long as they stayed connected, and the audit reported overstated chances.

A kill still costs 0.27 s of orders, and a wipe 0.34 s. About 130 orders of each restart are refused because their receivers have yet to reconnect. They could wait for that instead, which we did not build.

## One process

| Change | Gain |
|---|---|
| [A flood's first review keeps the cost of an order.](bugs/flood-after-idleness-seems-cheap.md) | One run in four had kept only 97%. None of the five since has kept under 99.6%. |
| A node with many clients asks them sooner whether they have their outcomes. | It had kept half a minute of finished orders, and wrote them all at each checkpoint. Within 8 s, checkpoints grew from 12 to 40 ms. |
| Each of those orders is encoded once. | It costs a checkpoint 0.3 µs, against 6.5. |
| A punctual process may use 95% of its core, in place of 90%. | It was not measured alone. Its timers had run only 0.3 ms late. |

The hub served 462 to 493 orders a second before, and 542 and 544 after.

## `pulse`: stalls

On a quiet host nearly every loss was a hand-over in the first 30 ms of a burst. Its set had 3 to 6 ms of life left, and it took 4 to 8 ms, mostly between the hub's herald and its application.
A worker's pairs now leave before it reads more input, as those of other nodes already did. That step's 90th percentile fell from 2.0 to 1.5 ms. Two runs then missed 5 and 2 hand-overs, against 8 and 10.

A host cannot be made to withhold time, so we modelled that. In a virtual replay, some of each process's wake-ups stalled for a random time, of 3 ms on average.
A link of `pulse` has a hand-over each second, so its own samples show such stalls only once they have cost orders. A set with time to spare now keeps a margin of 8 ms in any case.

| Failed orders in four seeds of 10 s | Before | With that margin |
|---|---|---|
| 3% of the wake-ups stall | 81 | 51 |
| 15% stall | 281 | 146 |

The price is that the median set of `pulse` takes 6 ms longer to gather, and about 0.3% more are refused. `tidewater` fulfilled and kept the same shares as before.
A margin of a third of the life failed four times as many orders as the old one at 3%. Their sets gathered faster, so they seem to have been admitted with the narrow margin of an order that is short of time.

No margin meets the targets on such a host. The pairs last 45 ms, and a set needs about 30 ms of that to gather. With 15% of the wake-ups stalled, the audit still reported violations in three seeds of four, and about four times as many orders failed as was stated.
Pooling the failures of a node's links would make the chances true sooner, but would keep no more orders. It was not built.

## Figures with all these changes

These are runs of 6 to 20 s on a virtual machine of 32 cores, with one figure for each seed. `python -m benchmarks.hubs RUN --seed N` makes such a run.
The [scenario](../docs/scenarios.md) `exchange` offers a hub 2,000 orders a second, on 256 links and from about 780 clients at the hub. *Kept* is the share of acknowledged orders that were fulfilled.
[Performance](../docs/performance.md#the-scenarios) has the figures of plain `exchange`, and of the bursts of `pulse`.

| Run | What happens | Result |
|---|---|---|
| `exchange --workers 1` | The hub is one process. | It fulfils 542 and 544 orders a second, and keeps over 99.9%. |
| `faults` | The hub of `exchange` is killed, wiped and paused for 0.5 s each, and its disk is slow for 2 s. | It fulfils 96.1, 96.2 and 96.3% of the orders outside the outages, counting the recoveries. |
| | | It fulfils 95% again 0.4 to 0.5 s after the kill, 0.5 to 0.8 s after the wipe, and within 0.1 s of the pause's end. |
| `jump` | The load doubles, to that of `exchange`. | It fulfils 99.9% in each of three runs, and at least 99% in every second. |
| `keys` † | 48 fast links have key orders, and short measured orders beside them. | They make 1.15 and 1.18 million pairs a second, and 97.5 and 100% of the short orders meet their 300 ms. |

† The machine's host withheld several cores during these runs.

- **A hub needs dedicated cores.** The machine's host withheld little CPU time from the other runs. When it withheld a fifth to a half of a core, `faults` fulfilled 92 to 94%, and `pulse` kept 94%.
  When it withheld several cores, `jump` fulfilled 53 and 61%, and with over seven, `exchange` fulfilled 11%.
- **The archives held only seconds of orders.** A killed worker [starts later](../docs/storage.md) if it has archived more. An emptied hub serves before it copies its peers' archives, but a long copy was not measured at this load.
