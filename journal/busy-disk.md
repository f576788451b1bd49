# A full machine on a real disk

**The problem.** With its folders on a real disk, `tidewater --load 10` kept under 99% of its admitted orders, and more failed than their chances stated. In memory it kept 99.3%.

**No event loop waits for the disk. The late node waits for a CPU, and a lower limit of lateness cures most of that.** The chances are now true while the host withholds little CPU time. The target of 99.3% is met only in some runs.

[A later entry](writers-apart.md) finds the cause in the nodes' writers, and replaces the CPUs that this one describes.

Runs are of 6 s on virtual machines of 32 cores, with ext4 and no journal, unless they say otherwise. `python -m benchmarks.disk_waits` makes one. Every audit was clean.
The commit "Try records in memory, other priorities and other CPUs beside a busy disk" has the tracing and most of the switches.

## The evidence

- **The extra failures are missed hand-overs.** In memory 16 and 26 orders missed theirs, and on disk 69 to 208. Nine in ten were late at one end only, whose pairs came 20 to 75 ms after the station had bound them.
- **No loop was blocked.** We looked at every process's first thread about 50 times a second. In two runs it never waited for a disk during the load, although the same probe found 63 and 121 s of waits in the start and the stop.
- **The late node was ready to run.** In a trace of the scheduler, it ran for 3 to 4 ms of those 40, was preempted for 23, and slept or awaited its first CPU for 14.
  Meanwhile its CPU ran other nodes for 21 to 24 ms, and stations and applications for 10 to 16. That CPU had not idled for about 100 ms, while the machine was an eighth idle.
- **The load is uneven.** In memory every CPU was 9 to 15% idle. On disk, with the nodes free to use any CPU but the disk's, the CPUs were 15 to 26% idle, and those with high numbers, next to the disk's, were the busiest. We did not find out why the kernel leaves it so.

The pace follows the timers' mean lateness, and counts at most 8.8 ms of a wait. So it hardly sees a few long queues. Its limit had risen from 0.6 to 1.1 ms since 0.5.0, in runs with folders in memory.

## Wrong guesses

Most rows are single runs. Unchanged runs beside them kept 97.8 to 99.1%.

| Guess | What we found |
|---|---|
| The stations and the load generators block as they write their records. | With those files in memory, a run kept 99.3% while the host withheld a sixth of the time. With the nodes also on every CPU, a quiet run kept 96.4%. |
| The disk stalls, and then releases a burst of orders. | The writers' rate has no dip in the 100 ms before a miss. |
| Four CPUs for each node are too few. | On all but the disk's CPU the nodes kept 95.3 and 98.5%, and on every CPU 95.7%. |
| The writers disturb the nodes. | On the CPUs that the nodes leave, they gave 98.8%, and 97.2% with the nodes on all others. |
| The nodes' low priority starves them. | At `nice` 0 they starved the stations, and kept **88.3%**. |

## A lower limit

The supervisor already notices a busy disk. It now tells the nodes, whose limit is then 0.7 ms. A quarter to a half of the failures came in a flood's first second, so a large machine expects a busy disk until it is full without one.
These two rounds ran in turn, each with one seed.

| Variant | Kept, % | Failed and stated | Stored orders a second | Withheld, % |
|---|---|---|---|---|
| 5ab01d3d | 98.95; 98.76 | 136, 110; 154, 122 | 1,910; 1,834 | 2.3; 6.9 |
| 0.7 ms, once the disk is seen | 99.28; 99.25 | 106, 110; 110, 128 | 2,221; 2,182 | 0.6; 0.5 |
| **0.7 ms from the start** | 99.30; 99.46 | 93, 93; 71, 96 | 1,985; 1,959 | 3.5; 3.4 |
| 0.5 ms, once it is seen | 99.49; 99.22 | 60, 62; 91, 70 | 1,726; 1,704 | 5.4; 4.0 |
| 0.7 ms, and `nice` 11 | 99.17; 99.30 | 113, 106; 79, 69 | 2,034; 1,647 | 1.4; 7.1 |
| 0.7 ms, and two CPUs for each node | 99.30; 99.45 | 88, 96; 75, 105 | 1,856; 2,009 | 5.5; 0.9 |

The last two rows differ from the second by no more than runs differ, so we left those settings. 0.5.0 kept 99.18% in one quiet run, with 108 failures against 71, and 1,964 a second.

## The checks were noisier, and worse

Each pair of rows ran in turn, on three new seeds.

| | Kept, % | Failed and stated | Stored orders a second | Withheld, % |
|---|---|---|---|---|
| 5ab01d3d, 8 s | 98.58; 97.64; 99.20 | 180, 128; 422, 279; 85, 54 | 1,401; 1,959; 1,145 | 6.8; 2.2; 23 |
| 0.7 ms, once the disk is seen | 99.21; 98.74; 98.86 | 131, 109; **109, 35**; 227, 224 | 1,850; 899; 2,255 | 4.1; 21; 0.1 |
| 5ab01d3d, 6 s | 98.74; 97.98; 98.71 | 123, 70; 194, 66; 58, 23 | 1,393; 1,388; 605 | 11; 12; 32 |
| As it ships | **97.40; 98.22**; 99.06 | **57, 15; 73, 21**; 127, 128 | 267; 544; 2,028 | 41; 27; 0.5 |

## What is left

- When the host withholds a fifth of the time or more, three to four times the stated number still fail, two thirds or more of them in the first second. The lower limit probably costs such a machine some goodput too.
- We did not show that expecting a busy disk gains anything by itself. Nor did we measure its cost in memory, where a flood's first half second now has the lower limit.
- Sets that miss their deadlines take about 0.5 of the 0.7 points that the target allows, in memory too.
- No test shows the uneven queues, as they are the kernel's. The tests cover the limit, and how the nodes learn of it.
