# Shedding at a steady rate

This refines [booked time](booking-time.md). The figures are single runs of `python -m benchmarks.full_machine` for 5 to 10 s, on AMD EPYC virtual machines.
Those on 10 cores use `--scale 0.3`, and other work changed that machine's speed by up to a third between runs.

## The problem

At ten times the metro's load an order cost the nodes 9 ms, against 5.5 ms at the plain load, and nine of 32 cores stayed idle.

| For each fulfilled stored order, on 10 cores | Load 3 | Load 10 | Load 10, with the first three changes below |
|---|---|---|---|
| The nodes' turns | 15.8 | 21.8 | 18.3 |
| Their CPU, ms | 5.4 | 7.1 | 6.1 |
| Turns that only take an order from the line | 0 | 1.3 | 0.3 |
| `Strain` messages | 0 | 2.4 | 0.2 |
| Probes for an answer that is late | 0.1 | 0.7 | 0.1 |
| `FollowerTiming` messages | 0.7 | 2.3 | 1.8 |

A trace of the machine's shared state showed why. The rate of orders swung between 700 and 1,450 a second, every 1.5 s. For half of that time each order waited 50 ms in line,
which a set of 8 pairs within 200 ms cannot afford. For the other half the cores were idle.

## What changed

| Cause | Change |
|---|---|
| The cost rose while the nodes used too much, and the gap rose while the cost was too high. Two such integrators in a row oscillate. | The cost is the measured CPU time for each order, which does not depend on the rate. |
| A flow kept the credit that it had saved under a narrow gap. With 3,000 flows that is a second's worth of orders. | A wider gap devalues saved credit. |
| Nodes of one machine told each other that machine's gap, and obeyed the stale copy for up to 1.25 s. | They recognise their machine, and tell only their own gaps. |
| A late answer drew a probe, and a slow sync drew more syncs and a round of news. | Those wait longer, by a multiple of the machine's lateness. |
| One stall cut the allowed share from 0.52 to 0.37 for two seconds. | Old timers are forgotten by time, and the share falls more gently. |
| A gap outlasted a burst of other work by seconds. | It drains while the nodes use under 70% of their allowed share. |
| The first second's gap refused 12 to 39% of the key orders, whose flows never order again. | A flow's first order passes if its deadline is beyond the widest gap. Then 98 to 100% were on pace. |
| The CPU that the disk interrupts was full, while the others were a quarter idle. | A busy machine of 16 CPUs or more leaves that one to the disk. |
| A node that woke preempted the one that was still sending to it. | A divided machine's nodes run as `SCHED_BATCH`. |
| The cost always left room for 1,330 orders a second on 32 cores, though a host that withheld a third of them made up to a quarter of those fail. | Very late work takes a large machine down to the orders of eight cores. Only a model has tested this. |

The first three are one loop, and were measured only together. At load 20 on 10 cores they gave 1,031 stored orders a second, against 668.
The last went in together with the calmer timing of disks. On 32 cores the hand-over's p99 fell from 14 to 18 ms to about 10, and the share kept rose from 98.5% to 99.3%. Goodput did not change.

`SCHED_BATCH` gave 2,050 against 1,866 on 32 cores, and 708 and 677 against 608 and 547 on 10. The host withheld more time from both of the latter controls, so the gain is uncertain.

Milder answers to stalls let a machine run fuller, so the limit of lateness went from 0.7 to 0.6 ms. In neighbouring runs on 10 cores, 0.7 ms gave 668 orders a second,
99.2% kept and a p99 of 11 ms, and 0.55 ms gave 670, 99.7% and 8 ms. In another such pair the machine changed its speed: 889, 99.4% and 10 ms, against 658, 99.3% and 12 ms.

**A mistake.** Nodes that only refused orders at first stopped reporting their CPU time. A sudden flood then got a tenth more orders in, and more of them failed.

## What gained nothing

| Experiment, on 32 cores at load 10 | Stored orders a second | Kept | Hand-over p99, ms |
|---|---|---|---|
| The first batch's control | 1,686 | 98.8% | 14 |
| CPUs not divided | 1,775 | 98.9% | 14 |
| That, with the nodes at full priority | 1,885 | 97.1% | 22 |
| Slices of 0.3 ms | 2,044 | 98.0% | 18 |
| Every sync on its thread | 1,948 | 98.3% | 16 |
| Twice the limit of lateness | 1,456 | 90.3% | 34 |
| The second batch's control | 1,866 | 99.3% | 10 |
| Each node pinned to one CPU | 2,043 | 97.6% | 22 |
| Each node kept to four CPUs | 2,157 | 99.2% | 9 |
| Nodes free to use the stations' CPUs too | 1,810 | 99.1% | 15 |

The host withheld 0.3 to 2.7 cores during these runs, and most during the first control, so differences of a fifth mean little.

- **Counting a timer as at most 2.8 ms late**, in place of 5.6, is in the commit "Let one stall cost a busy machine little". On 32 cores it gave 2,224 a second, but kept only 98.3%, with a p99 of 16 ms.
  It also hid real trouble: nodes that waited 10 ms for a CPU seemed only twice too late.
- **Six generator processes** in place of ten saved 0.6 cores, and kept 96.8% against 98.3%.
- **Real-time scheduling** gives the nodes one common queue, in order of arrival. We expected a shorter tail. On 10 cores the p99 was 16 and 17 ms, against 22 and 11.
- **Prefetching a turn's code.** Each node recorded which functions and objects each kind of message touches, and prefetched their 500 to 4,600 cache lines on a random half of its turns.
  Those turns took 4 to 6% less CPU, not counting the wake-up. That is too little for a profiler inside every node.
- **Direct writes** made a sync no cheaper. It takes three requests to the disk, three sleeps and 0.1 ms of CPU either way.

## What is left

The targets are missed. These runs on 32 cores are from before the changes for stalls and preemption.

| Load 10 | Stored orders a second | Kept | p99, ms | Cores: nodes, stations, applications, idle |
|---|---|---|---|---|
| On the machine's disk | 1,866 | 99.3% | 10.2 | 14.0, 3.2, 3.5, 9.8 |
| With the network's folder in memory | 2,844 | 99.4% | 10.2 | 17.5, 4.0, 4.0, 5.8 |

- **An order's plain cost is the limit.** With no disk, all processes together take 9 ms for each stored order. 3,400 a second need 7.5 ms, and 5,000 need 5 ms.
  No process is full: the busiest node takes an eighth of a core, and the busiest station three fifths.
- **A turn is dearer on a full machine.** The same load took the nodes 4.0 to 5.3 cores, by what the machine's other cores were doing.
- **The last fifth of the cores cannot be used.** A process already waits for a CPU for as long as it then runs, and no way of scheduling changed that.
- **The disk costs a third of the goodput**, though it can do 11,000 syncs a second. About half of that is CPU time, by our estimate. The rest is lateness, as a node that syncs on its own thread keeps its heralds waiting.
- **Every order counts the same.** The gap thins frequent flows, so it spares measured orders, which are the dearest. We estimate that counting by cost would gain 5%. That was [done later](metro-under-overload.md).
- The first second of a flood still serves a fifth to a half fewer orders than later ones.
