# Why a full machine has idle CPUs, and what else it spends them on

This follows [the first table](where-the-time-goes.md), in which forty nodes stood in the run queues while six of 32 CPUs were idle.

**Those CPUs are worth a sixth of the goodput at most, and no way of giving out CPUs gained more than about a tenth. The targets stay missed. What stands in the way is the cost of about 21 turns for each order, and on a real disk its syncs.**

Unless a row says otherwise, runs are on virtual machines of 32 cores that ran nothing else, with folders in memory. Neighbouring runs of one build differ by 5 to 20%, mostly with the CPU time that the host withholds.
The commit "Try twenty ways of giving out a full machine's CPUs, huge pages, and syncs in turn" has the scripts and the switches.

## The roofline

The 32 CPUs are evidently threads that share cores. One Python loop on each of so many CPUs ran at these speeds.

| Busy CPUs | 1 | 8 | 16 | 24 | 28 | 32 |
|---|---|---|---|---|---|---|
| Speed of each | 1 | 0.95 | 0.82 | 0.69 | 0.64 | 0.63 |
| Speed of all | 1 | 7.6 | 13.0 | 16.6 | 18.0 | 20.3 |

So going from 26 busy CPUs to 32 adds a sixth at most. At 9 ms of CPU time for an order, with its applications, a machine with no idle time would serve about 3,200 stored orders a second at load 10. The target of 3,400 needs cheaper orders, and twice 0.5.0 needs half of that cost.

## Ways of giving out the CPUs

We changed the scheduling from outside every 1.2 s within one replay, in random order, twice for each way. The pace held the nodes near a fixed share of the cores, of 50% at load 10 and 58% at load 12.
Each cell has both of those. The host withheld 0.1 to 3 cores.

| The nodes run | Orders a second | Failed, % | Idle CPUs | A node's wait, µs | Its run, µs |
|---|---|---|---|---|---|
| On 4 of 28 CPUs each, as before | 2,433; 2,574 | 0.4; **1.4** | 6.8; 3.9 | 429; 1,312 | 289; 339 |
| **On every CPU** | 2,378; 2,578 | 0.5; 0.3 | 5.3; 4.4 | 623; 545 | 293; 281 |
| On one CPU each, with even loads | 2,414; 2,701 | 0.4; 1.4 | 8.3; 4.2 | 494; 1,114 | 289; 316 |
| On one CPU each, beside their busiest peers | 2,384; 2,550 | 0.5; 0.7 | 8.9; 5.2 | 443; 870 | 276; 303 |
| On four CPUs, beside those | 2,052; 2,598 | 0.3; 0.4 | 8.8; 4.7 | 286; 718 | 281; 296 |
| As `SCHED_BATCH` | 2,315; 2,655 | 0.3; 0.8 | 7.0; 4.0 | 372; 848 | 323; 335 |
| In real time, with all other processes above them | **1,846; 2,135** | 0.3; 0.2 | 5.6; 3.4 | 105; 96 | 308; 291 |
| *The next rows are from two other replays* | | | | | |
| On 4 of 28 CPUs each | 2,551; 2,504 | 0.3; **1.6** | 8.5; 4.7 | 243; 1,063 | 268; 326 |
| **On every CPU** | 2,513; 2,688 | 0.3; 0.6 | 6.1; 4.1 | 392; 677 | 276; 283 |
| At `nice` 0 | 2,349; 2,603 | 0.2; 0.5 | 7.7; 4.5 | 242; 414 | 278; 282 |
| At `nice` 19 | 2,415; 2,347 | 0.7; 2.0 | 6.3; 3.7 | 414; 1,015 | 272; 282 |
| With slices of 0.1 ms | 2,493; 2,522 | 0.4; 0.9 | 5.0; 3.4 | 338; 578 | 193; 200 |
| With such slices for all others | 2,495; 2,492 | 0.2; 0.2 | 6.3; 4.5 | 327; 525 | 252; 247 |
| On 25 CPUs, and the others on 7 | 2,337; 2,312 | 0.9; 4.1 | 8.8; 4.7 | 158; 309 | 270; 295 |

`swarm` gave 3,100 to 3,740 in every way but real time, which gave 2,740.

- **We expected a machine that never idles while work waits to serve a fifth more. It serves a fifth less.** Real-time scheduling is such a machine, and ends the queues. But a node that waits takes several inputs in one turn, and without that an order took 12.5 ms in place of 10.3.
- **We expected a fixed CPU to keep the caches warm.** A run took as long there. Stations were not put beside their links' ends, as each serves 150 links.
- Four CPUs for each node leave idle time that the kernel cannot use, and the waits then grow quickly with the load. So the nodes now use every CPU, unless the disk is busy.
  With the pace free, that gave 2,947 stored orders a second at load 10, against 2,631 and 2,600.
- A limit of lateness of 1.8 ms gave 2,373 and 2,449, as late work makes more work.
- **Huge pages gain nothing here.** Half of the nodes had their heaps put in huge pages during a run, which took them from 15 to 32 MB. Their CPU time was 1.02 of the other half's, both before and after.

## The ledger

Each turn's CPU time was shared among its inputs, in `tidewater --load 40`. The nodes had 356,000 turns in 8 s, for 13,700 stored orders, 3,500 orders of 100 measured pairs and about 1,200 key orders.
Inputs that name no order, such as a sync's end, were divided by estimate.

| Of the nodes' CPU time | Share | For each |
|---|---|---|
| Stored orders | about 63% | 6 ms |
| Orders of 100 measured pairs | about 23% | 9 ms, in about 30 turns |
| Key orders | about 8% | 3 ms for each batch, in 8 turns, and a review each second |
| Hopeless orders, with their counter-offers | 2.7% | 1.5 ms |
| Refusals for `cpu` that reach a node | about 2% | 0.4 ms |
| The pace's own timers | about 1.5% | |

**A turn that does next to nothing takes 170 to 230 µs, and the mean turn takes 380.** The same step for a measured order and a flat one took 252 and 252 µs for an `ack`, 258 and 188 for the peer's, and 265 and 290 for a verdict, in `swarm` on three cores.
So a flat path for measured orders could save about 2% of that scenario. We did not build it.

We had taken the key orders' 127,000 heralds a second for a main cost. But they cost by the batch, and a batch comes every 3 s. The audit calls 6 s a standstill, so rarer batches could save 3% at load 40, and about 1% at load 10.

## What changed

Figures are stored orders a second, from runs of 5 to 8 s. Most are single pairs, so a gain under a tenth is not proved.

| Change | Before | After |
|---|---|---|
| The nodes use every CPU, at load 10 | 2,631 and 2,600 | 2,947 |
| The calendar's places follow a rising cost only within the calendar's length. A model with a burst of other work, one gap later. | 64% of the pace | 86% |
| The same at load 40 on 8 shared cores, with up to a fifth more places | 264 | 319 |
| The same on 32 cores, where it shows **no gain** | 1,896 | 1,917 |
| A full machine's fast links stay warm. Each stored order had ended with `Dropped` at both ends, as hand-overs seemed too slow for a short life. `swarm` on three cores. | 19.2 turns an order | 17.0 |
| The same on 32 cores, with measured orders | 3,648; stations 3.5 cores | 3,768; 3.1 cores |
| A hub of 256 links has 16 workers in place of 12, in `exchange --load 3` | 4,284 and 4,308; 99.53 and 99.40% kept | 4,666 and 4,046; 99.80 and 99.97% |
| A measured order is reviewed once for each sync, and is archived with the next message. Virtual, for a brief order of the lead's. | 17 reviews | 13, and no turn for the archiving |
| A node that sees an overload's end tells its peers on the machine. The last of 60 virtual nodes lets go after | 390 to 440 ms | 180 to 190 ms |
| A hand-over that is missed while the node itself is late marks no slow reader. That mark had stopped pings for up to 1.7 s. A modest application's orders that are refused beside a flood, in 24 virtual lives. | 7.5% | 4.3% |

A limit of lateness of 0.8 to 0.85 ms kept about 0.2 points more on 32 cores, for about the same goodput. But 0.9 ms cost two virtual CPUs a third of theirs, so the limit stays at 1.1 ms.

## Against 0.5.0

These are single pairs at 43b46ba4.

| Run | Now | 0.5.0 | Ratio | Target |
|---|---|---|---|---|
| `swarm`, orders of both kinds | 3,768; all but one kept | 2,713 | 1.39, and 1.35 for each core | **2, and 1.7** |
| `exchange --load 3` | 4,046; 99.97% kept | 3,124 | 1.30 | **1.6** |
| `tidewater --load 10` | 2,065 and 2,515; 99.0 and 99.4% kept | not run | | **3,400** |
| `--load 40` | 1,917, and 2,946 at load 20 on another machine and an earlier build | not run | about 0.65 of load 20 | **0.9** |

Those runs at load 10 refused sets for [stalls](withheld-time.md), which 7a215b53 has since ended.

## On a real disk

**We got this wrong at first, by deciding with folders in memory.** On a real disk, load 10 serves about 1,500 to 1,900 a second, and more orders fail than stated, mostly for missed hand-overs. So does 0.5.0.

| | Stored orders a second, kept, and cores withheld |
|---|---|
| The nodes on every CPU, or on all but the disk's | 1,566, 95.3%, 0.5; 1,450, 96.4%, 2.4; 1,225, 98.6%, 5.8; 1,113, 94.1%, 4.3; 793, 94.2%, 5.3; 289, 94.5%, 13.7 |
| Each on 4 of 27 CPUs | 1,871, 97.8%, 1.2; 1,403, 98.7%, 3.2; 770, 97.2%, 6.1 |
| 0.5.0 | 1,825, 98.9%, little; 388, 96.3%, much |

The hosts were noisy, but the divided CPUs kept more. So a machine whose disk is busy is divided as before. We did not run that last commit on 32 cores.
The simulator and the load generators write their records to the same disk, and ran 12 and 19 ms late at p99 in the calmest run. We took that for the cause, and [it is not](busy-disk.md).

## What was not kept

| Option | Result |
|---|---|
| Read the rate of a link that only measures a third as often. The commit "Try reading the rate of a link that only measures a third as often" has it. | A key stream took 49,800 bytecodes for each batch in place of 74,400. Half the rate was still noticed within 1.7 s in 20,000 trials, but a dark link no longer within 0.3 s. |
| Sync the two disks in turn on a full machine, however slow they are | It saves 1.8 messages for each order, but no turn: 17.1 against 16.8 in virtual time, and 17.0 against 17.0 on three cores. |
| Give out 15% more places than there is time for | The gap halves, but 1,089 against 1,166 a second shows no gain. The host withheld two cores from both. |
| Keep a memory warm if its pairs may last five slow hand-overs, however short those are | The seed search found a calm link that then used its pairs for only 5 ms, and lost an order to a reader that was 1.4 ms late. So this now needs a life of 50 ms. |
