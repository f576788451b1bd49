# Writers on a few CPUs

**The problem.** On a real disk `tidewater --load 10` served a fifth less than with its folders in memory, and its applications ran 30 to 55 ms late at p99, although they sync nothing.
[The last attempt](busy-disk.md) had kept each node to four CPUs, and had not found out why the load was uneven.

**While a machine and its disk are both busy, the nodes' writers now keep to one CPU in sixteen, and all else may run anywhere. That gains a tenth to a quarter on 2 to 16 CPUs.**
It replaces the four CPUs for each node, and the CPUs that were left free. Cheaper syncs could gain 8% more at most, and we found no safe way to make them.

## What a sync does to the machine

We traced the scheduler and the block layer for a second, on 16 CPUs with 200 nodes, on ext4 with no journal.

| In that second | Count |
|---|---|
| Syncs | 3,473 |
| Writes of the log: one page, two, and more | 2,681; 785; 60 |
| Writes of the log's inode, for its time of change | 3,388 |
| Flushes asked for, which the kernel also counts as writes | 3,473 |
| Wake-ups of writers | 14,157 |
| Of those, onto a CPU that was running a node, while another was idle | 5,519 |
| Other processes' writes | 1 |

So the eight block writes of an order are under three syncs of three requests each. The archive, the simulator, the generators and the recorders add next to nothing.
A sync takes its writer 175 µs of CPU time, in four runs. The disk's interrupt begins three of them.

## Why the others wait

**We first blamed the disk's interrupt,** which would draw the writers to its CPU, and they their nodes. The first version kept the nodes off the writers' CPUs for that reason.
But a network that may not use the disk's CPU gains as much, and keeping the nodes away gains nothing. Nor is it the kernel's workers and soft interrupts, which take a tenth of a core.
Nor is it the writers' own wait: at `nice` 0 that fell from 415 to 60 µs, and eight CPUs served 475 orders a second against 463, where writers on one CPU gave 578 and 588.

These are traces of a second each, on eight CPUs.

| | Free writers, twice | Writers on one CPU |
|---|---|---|
| Orders a second | 499; 492 | 614 |
| Idle CPUs | 2.2; 2.5 | 1.1 |
| Idle spells, whose median is 0.1 ms in all three | 12,266; 13,572 | 7,151 |
| A CPU went idle while a node, a station or an application queued elsewhere | 9,062; 8,406 | 6,598 |
| An idle CPU fetched a queued node | 137; 46 | 63 |

So this kernel hardly ever fetches work for a CPU that falls idle, and only the choice at each wake-up evens out the load. A writer makes its CPU look busy for that choice, and leaves it 40 µs later, by when the node is queued behind another's long turn.
Writers have a quarter of all wake-ups. That is our reading of the traces, and we did not try it on another kernel.

## The options on 32 CPUs

We changed six things at random every 2 s, in six replays on 32 quiet cores, and fitted the 108 windows. The pace learnt in 0.7 s in place of 2.5. The commit "Try CPUs for the writers, limits of lateness and cheaper syncs within one replay" has the script.
The first row is the fit's base. The others are differences from it, with standard errors of 40 orders a second and 0.09 points.

| | Orders a second | Failed, % |
|---|---|---|
| Writers on the disk's CPU, nodes on all others, and a limit of lateness of 0.7 ms | 2,485 | 0.73 |
| **Writers on two CPUs** | −18 | −0.20 |
| Writers on four, which the nodes keep off | −152 | −0.04 |
| Each node on four CPUs | −6 | +0.08 |
| Each node on one, with even loads | −104 | −0.09 |
| Three more CPUs free of nodes | −29 | −0.09 |
| Stations and applications may use the writers' other CPUs | +53 | +0.10 |
| A limit of lateness of 1.1 ms | +59 | +0.24 |
| Of 1.6 ms | +104 | +0.89 |
| Syncs that do not write the inode | +56 | +0.02 |
| No syncs at all | +214 | −0.01 |

A second series had 96 windows, and a host that withheld up to eight cores. Each of those cost 7.5%, which the fit allows for. The commit "Try the kernel's policies and slices for nodes and writers" has it.

| Against writers on two CPUs, and all others anywhere: 2,615 a second | Change, % |
|---|---|
| Writers on four CPUs | −5.5 ± 2 |
| The nodes keep off the two | −3 ± 2 |
| Stations and applications keep off the disk's CPU | +3 ± 2 |
| Each node on eight CPUs | +2 ± 2 |
| Nodes at `nice` 10, or as `SCHED_BATCH` | +3 ± 3 for each |
| Nodes as `SCHED_IDLE` | **−26** ± 3 |
| Nodes with slices of 0.3 ms | −4.5 ± 2 |
| Writers as `SCHED_BATCH` | −4 ± 2 |

No gain there is beyond the noise, so we took the simplest rule.

## Other machines and loads

Each row is one replay, in which the writers were free or on one CPU for 2 s at a time. They ran on parts of a machine that had other work. The standard errors are 2 to 8%.

| CPUs | Load | Orders a second, with free writers | With writers on one CPU |
|---|---|---|---|
| 2 | `tidewater --load 10`, at the same scale for each CPU | 84 | 93 |
| 4, without the disk's | The same | 196 | 243 |
| 8 | The same | 527 | 628 |
| 12, without the disk's | The same | 745 | 879 |
| 16 | `swarm` | 1,420 | 1,800, and 1,684 on two |
| 16 | `exchange --load 3` | 1,146 | 1,373 |
| 10 | `tidewater --load 10`, in memory | 792 | 798 |
| 16 | `tidewater`, which is calm | 247 | **236** |

So the rule needs a busy machine and a busy disk. It counts the writes of all disks, as a disk with many queues may raise no soft interrupts, and a network may lack the CPU that does. The interrupts only choose the CPUs.
A program that was pinned to their CPU, and filled it, cost nothing that one run could show: 1,016 orders a second against 972. Writers that something starves altogether stop writing, and so get every CPU again.
We had no disk with several queues, and none with slow syncs, so those are untried.

## Cheaper syncs

We built none of these. The writers and the disk's interrupts take 4.5% of the busy time, and no syncs at all gain 8%.

| Design | Why not |
|---|---|
| One request for each write, with `O_DIRECT` | It still writes the inode and flushes. [Two](storage.md) [trials](cold-turns.md#syncs) found no gain. |
| Skip the inode, by flushing through another file | It gains 2% ± 2, and only on ext4 with no journal. No file system promises that it is durable. |
| One flush for many nodes | It needs the same trick. The kernel already merges a quarter of the flushes. |
| Frames that never span two pages | Two pages go in one request, so it saves none. |
| Asynchronous calls in place of the thread | A write that changes a file's time may block its caller, and [a stalled disk must not freeze a node](one-writer.md). |

## Against 0.6.0

These ran in turn for 8 s on 32 cores. The newer commit also has other changes, such as fewer syncs. Every audit was clean. **The ratio is 1.17, and the target is 1.5.**

| | Orders a second | Kept, % | Applications late at p99, ms | Withheld, CPU seconds |
|---|---|---|---|---|
| 5ab01d3d | 2,094; 2,467; 2,271 | 98.44; 98.77; 98.72 | 9; 7; 8 | 8; 4; 7 |
| 0d23c838 | 2,585; 2,676; 2,668 | 99.34; **99.26**; 99.31 | 3; 5; 4 | 3; 2; 3 |

## What stands in the way

A full machine still has 4 to 6 of its 32 CPUs idle. A higher limit of lateness fills two of them for 4% more orders, and doubles the failures.
The interpreter has two thirds of the busy time and the kernel 22%, so the rest must come from cheaper orders.
