# Which CPU runs which process

## The problem

On two 32-core virtual machines of the same kind, with different kernels, the same commit handed over in
1.5 ms on one and 2.5 ms on the other. The slower used no more CPU, and its slowest hand-overs were further
from its median. With 28 CPUs idle, `/proc/PID/schedstat` showed each of its nodes waiting 110 µs for a CPU at
every wake-up: that kernel packs light processes together. A hand-over is five wake-ups, and each queued
behind the rest of the last one's turn.

I first blamed the time that an idle virtual CPU takes to wake. Polling would have cured that, and it made the
slowest hand-overs worse, which pointed to the queue.

## Options

On the slower machine: `overload`, one seed of 10 s that offers 1.46×, three runs each, in turn with a control.

| Variant | Share of capacity | Hand-over p50 | p99 | Cores |
|---|---|---|---|---|
| As the kernel likes | 0.903 to 0.911 | 2.4 to 2.5 ms | 5.2 to 6.7 | 2.3 to 2.5 |
| Poll for 1.5 ms before sleeping (traced; its control had 0.897 to 0.904) | 0.852 to 0.895 | 2.8 to 4.8 | 7.7 to 15.0 | 8.6 |
| Each process pins itself for good | 0.918 to 0.928 | 1.6 to 1.8 | 3.2 to 3.9 | 2.2 to 2.5 |
| The supervisor pins them while the machine is calm (its control had 0.903 to 0.909) | 0.919 to 0.926 | 1.6 to 1.9 | 3.3 to 4.0 | 2.1 to 2.6 |

The two that lost were a few lines each, and were not kept. Pinning for good would leave a process behind
whatever else fills its CPU, and would stop a full machine from balancing its load. A process could watch its own
waits, but one of the metro's nodes wakes too seldom to learn much in a second. The supervisor sees every CPU.

I had not expected it to help 408 processes on 32 CPUs, and it helped them most. `tidewater`, 12 s:

| | Possible orders fulfilled | Answer p50 | Hand-over p50 | Cores |
|---|---|---|---|---|
| Before (f3bffae) | 92.2 to 94.3% | 4.5 to 5.1 ms | 3.1 to 3.5 ms | 5.2 to 6.0 |
| After | 94.2 to 96.3% | 3.0 to 3.8 ms | 1.9 to 2.4 ms | 4.0 to 4.9 |

A process that stays on one CPU presumably finds more of itself in that CPU's caches.

## It hurt the other kernel

I took that for a pure gain, and was wrong. On the faster machine, whose kernel finds an idle CPU by itself, a
pinned node queues behind whatever shares its CPU. Three seeds of `tidewater` each, minutes apart, while the
machine's own speed drifted by a fifth:

| | Hand-over p99 | Answer p99 | Cores |
|---|---|---|---|
| Always pinned while calm (722c96e) | 4.2 to 4.8 ms | 5.8 to 6.0 ms | 4.3 to 4.4 |
| **Pinned only once processes are seen to wait on a calm machine** (4dc169d), which should be never here | 3.0 to 3.3 | 4.3 to 4.6 | 4.8 to 5.2 |

On 8-core machines with 50 nodes each, pinning also raised the p99, by 0.6 to 2 ms in four pairs of runs out of
four. Waits rank above cores, so the supervisor now watches first. The two kernels are far apart, at about 5 and
100 µs a wake-up, and the line is at 40. On the slower machine the gain stays: against a2db86f, `overload` went from
0.910 to 0.918 of capacity to 0.929 to 0.939. The 8-core machines were not run again.

## A machine with a CPU for each part

Pinning hurt the metro because its nodes had to share CPUs. A small network's need not. Its mean wait is too short for the supervisor to notice, but [a trace](hand-over-path.md#the-tail) showed
that a few wake-ups in a hundred still landed on the waker's CPU, and margins follow the slow hand-overs. These are single runs of one seed for 6 s on 32 quiet cores. The trace itself gave each part and each load generator a CPU.

| | As the kernel likes | A CPU each |
|---|---|---|
| `fleeting`, orders fulfilled | 89.7% | 91.7% |
| Its hand-over p50 and p99, ms | 0.43, 1.56 | 0.44, 1.06 |
| `uneven`, share of capacity | 0.932 | 0.947 |
| Its hand-over p50 and p99, ms | 0.47, 1.79 | 0.46, 1.19 |

Five more unpinned runs with other small changes gave 88.6 to 89.9%, and 0.925 and 0.934. A sixth gave 0.873 while its host withheld CPU time.
So a calm machine of 8 CPUs or more now pins its parts if they need at most three quarters of them.
A replay's generators run on the rest. Part of the gain comes from that, and an operator must do the same for real applications.

## A busy machine

A full metro ran late with a quarter of its CPUs idle. Its nodes take short turns, and its stations and load generators take long ones, behind which a node that wakes on the same CPU waits.
These are single runs of `tidewater` for 4 s on 32 cores, whose host withheld up to a tenth of the CPU time.

| Stored orders a second | Undivided | The CPUs divided |
|---|---|---|
| Load 20, nodes at `nice` 15 | 862 | 1,347 |
| Load 20, at `nice` 7, two seeds | 1,162 and 1,473 | 1,390 and 1,683 |
| Load 10, at `nice` 7 | 1,133 | 1,301 |

| Also tried | Result |
|---|---|
| Dividing 5 CPUs | It gave 209 a second against 256, as whole CPUs are too coarse. So it needs 8, and sizes between 5 and 32 were not measured. |
| That, with the generators free to run anywhere | It gave 188. |
| A fixed 9 of 32 CPUs | It gave 1,004, so the border moves. |
| `nice` 7 against 15 on 2 cores, side by side | It gave 85 against 71. On 32 cores the generators then ran up to 131 ms late, so only small machines use 7. |
| 32 generator processes against 10, with an earlier rule | They gave 248 against 959. So there is at most one for three CPUs. |
| 2 station processes against 8 on 2 cores, and 5 against 8 on 32 | We saw no difference, so the default stays. |
| `SCHED_BATCH`, or slices of 0.2 ms at equal priority | Both were worse. The second starved the generators. |

Later, each node of a large busy machine was [kept to four CPUs](metro-under-overload.md#what-changed). Both then applied [only while the disk was busy](idle-cpus.md), and have been [replaced](writers-apart.md).

## A calm metro on fewer CPUs

An order seemed to cost the nodes a fifth less on three cores than on 32, so we expected much from packing a calm network together. These are runs of `tidewater` for 6 s on 32 cores,
with three seeds. The CPUs were set from outside, as `benchmarks/cpu_sets.py` of 2993288e does.

| The nodes and stations may use | Nodes' cores | Hand-over p99, ms |
|---|---|---|
| All 32 CPUs | 2.75, 2.44 | 2.7, 2.0 |
| 16 of them | 2.47, 2.85, 2.37 | 2.0, 2.5, 2.0 |
| 10 of them | 2.74, 2.62, 2.35 | 2.2, 2.1, 2.2 |
| 4 each | 2.66, 2.42 | 1.9, 2.1 |
| 1 each | 2.38, 2.60, 2.55 | 1.7, 6.1, 2.0 |
| 1 for each station, and 8 others for the nodes | 2.66, 2.64 | 3.7, 2.0 |

No choice gains more than the runs differ among themselves, so nothing changed.

## What is left

The thresholds (30%, 40% and 60% busy) are reasoned from queueing, and were not tuned. Applications are not
pinned, and still wait about 50 µs. Nodes that systemd starts one by one have no supervisor, and need
`CPUAffinity=` for the same effect.
