# Thirty minutes at full load

*These runs were of the core before [grants](grant-or-direct.md), which has been replaced. Commit c0a837b has it.*

Does anything grow with time? With retention at 60 s, everything should level off within minutes.

```sh
entlink scenario tidewater soak --seconds 1800
entlink bench soak --out run --retention 60      # report.json has a row for each minute
```

`benchmarks/soak.py run` prints the table and a verdict. The first two runs predate the changes under
[what grew](#what-grew).

**Nothing leaks, and latency does not drift. But memory is on the line of the soak's test, 1 kB a node a minute:
of [the last two runs](#the-runs), one passed with 0.53 and one failed with 1.10.** It was about 3 at first, and 1.56 at
the release. What still rises is [pymalloc's high-water mark](#what-is-left), in a node of 9.0 MB. Disk levels off near
0.83 MB a node. No run had a violation.

All are single runs. Times are median / p99 in ms, sizes are MB, and memory is proportional set size.
"Fulfilled" is of all orders, hopeless ones too. Logs and the simulators' files stayed at 87 MB.

## One machine

f333eca, on a 32-core virtual machine that was busy with other work. 898,127 orders; 96.2% of the
possible stored ones fulfilled, 99.41% kept, and all 50 key orders fulfilled.

| Minute | Fulfilled | Answer | Hand-over | Cores | Nodes' memory | Largest node | Stations' memory | Nodes' disks |
|---|---|---|---|---|---|---|---|---|
| 1 | 94.3% | 3.6 / 10.5 | 2.2 / 6.5 | 5.2 | 3,616 | 10.7 | 250 | 134 |
| 3 | 94.6% | 3.7 / 7.1 | 2.4 / 5.0 | 5.5 | 3,664 | 11.1 | 253 | 260 |
| 5 | 94.9% | 3.9 / 7.8 | 2.5 / 5.4 | 5.8 | 3,687 | 11.3 | 254 | 302 |
| 10 | 94.2% | 3.9 / 15.0 | 2.5 / 7.3 | 5.8 | 3,719 | 11.6 | 255 | 333 |
| 15 | 94.5% | 4.2 / 7.4 | 2.7 / 5.1 | 6.2 | 3,739 | 11.9 | 255 | 343 |
| 20 | 94.4% | 4.0 / 9.0 | 2.5 / 5.1 | 5.9 | 3,755 | 12.0 | 255 | 346 |
| 25 | 94.9% | 3.8 / 5.8 | 2.4 / 4.1 | 5.6 | 3,771 | 12.2 | 255 | 347 |
| 30 | 94.4% | 4.1 / 7.9 | 2.6 / 5.2 | 6.1 | 3,784 | 12.3 | 255 | 348 |

The worst minute was number 7, with a hand-over p99 of 15.4 ms.

## Three machines

c89bf6e, seed 12, with `entlink multihost`, on 8-core virtual machines with a tunnelled network whose
speed varies (median round trip 2.2 ms). 900,495 orders; 92.5% of the possible stored ones fulfilled,
99.15% kept, and all 50 key orders fulfilled. 44,585 claimed bounds and one fidelity were undecided,
with clocks related to within 3.5 ms. Merging and auditing took 164 s.

| Minute | Fulfilled | Answer | Hand-over | Cores | Nodes' memory | Largest node | Stations' memory | Nodes' disks |
|---|---|---|---|---|---|---|---|---|
| 1 | 89.7% | 6.9 / 15.1 | 5.0 / 11.8 | 8.1 | 4,107 | 12.7 | 268 | 132 |
| 3 | 80.6% | 8.7 / 23.2 | 6.8 / 18.8 | 9.2 | 4,177 | 13.0 | 271 | 251 |
| 5 | 92.1% | 6.2 / 11.5 | 4.5 / 8.9 | 7.4 | 4,209 | 13.2 | 273 | 298 |
| 10 | 90.6% | 6.6 / 14.5 | 4.7 / 10.9 | 7.8 | 4,252 | 13.7 | 274 | 333 |
| 15 | 92.3% | 5.6 / 12.7 | 4.0 / 10.0 | 6.8 | 4,281 | 13.9 | 274 | 345 |
| 20 | 92.7% | 6.1 / 10.4 | 4.3 / 8.1 | 7.1 | 4,303 | 14.0 | 274 | 348 |
| 25 | 93.2% | 5.4 / 9.6 | 3.8 / 7.4 | 6.4 | 4,322 | 14.1 | 274 | 349 |
| 30 | 92.9% | 5.2 / 9.8 | 3.7 / 7.4 | 6.0 | 4,337 | 14.2 | 274 | 351 |

The worst minute was number 3, with a hand-over p99 of 18.8 ms.

The first report of this run had the median answer falling to 0.2 ms. Each host kept the schedule on
its own clock, and those drifted milliseconds apart. Since 75840e5 such runs time each order from its
submission; the table is from the same records, merged again.

## Why memory still rose

A 60-node soak (`--scale 0.15`, b77a735) showed it first: 573 MB at minute 10, 581 at 20 and 586 at 30.

- I guessed that forked nodes were slowly copying shared pages. They were not: in the running soak,
  shared pages stayed put while private anonymous memory grew.
- With `tracemalloc` on a virtual cluster of four nodes, objects decoded from clients and peers piled
  up steadily over 40 minutes, and I took that for a leak.
- Walking the heap found most of them in `Tally.refusals`, which keeps each link end's last 256
  refusals with their counter-offers. That is bounded, but a link end sees fewer than one refusal a
  minute on average, so it takes hours to fill.

The rise on one machine fell from 3.6 MB a minute in minutes 10 to 20 to 2.9 in the next ten, which fits
bounded tables filling. I have not shown that they explain all of it: that needs a run of many hours.

## What grew

`python -m benchmarks.growth` runs three nodes for 3.3 virtual hours: 16,000 orders with ever-new IDs and
terms, a fault every 20 s, and clients that are killed. One node, one station and two clients are never
restarted. Six times, after a rest, it counts all that each process keeps alive, by attribute.

Nothing leaked. But four tables in a node were bounded by their length alone, and filled for hours:

| Table | Its bound | Now forgotten after |
|---|---|---|
| `Tally.refusals` | 256 for each link end, 0.9 kB each | the retention time |
| `Memory._recent`, the qubit operations | 1,024 for each link end, 1.2 kB each | the same, but at least 2 min |
| `Overstays._commits` | 256 for each link | 30 s |
| The planner's cache of shapes | 512 for each link | 30 s |

I had blamed the first, and missed the last, whose keys follow the measured delays: in real nodes it took
8 kB in the first minute. A miss costs 37 µs. Four small tables by application, which grew as
applications were added and removed, are now pruned or capped too.

Since 0761f86 the node has 606, 616, 617, 619, 620 and 618 objects at the six counts, in 75 to 78 kB. A hub's
front and workers are as flat. Four tables keep a cap alone: a client's last 256 orders (345 kB), a simulated
device's last 256 results, a station's last 64 epochs, and a link's last 64 hopeless terms.
`tests/virtual/test_growth.py` is the short version, and fails without any one of the four changes.

## What a real process adds

**Its memory had not levelled off after 14 minutes.** These are the means of 12 nodes (`--scale 0.03`), with
the code before and after side by side, as slopes over minutes 10 to 14:

| In a minute | Before | After |
|---|---|---|
| Private memory | 23 kB | 11 kB |
| of which pages that were shared since the fork | 4 kB | 3 kB |
| Python's allocated blocks | 223 | 53 |
| In use from `malloc` | 4 kB | 2 kB |
| of which SQLite, at 0.2 MB in all | 1 kB | 1 kB |

Proportional set size is of no use on a busy machine: it moved by 100 kB as other programs came and went.

- The blocks that remain are not reachable, and are not cycles: 800 orders made no garbage. They are
  probably CPython's free lists of tuples, which grew steadily in the virtual cluster. `tuple(generator)`
  and `_replace` allocate at one size and free at another, and only a full collection empties the lists.
  Each stops at 2,000 tuples, so about 0.5 MB in all. The next section tries a full collection
  each minute.
- The rest fits high-water marks: the allocators' heaps, and shared pages copied at their first write. It
  slows, but I have not seen it stop.

## Forty minutes, with and without a full collection

05ba0a4, `tidewater --scale 0.4 --seconds 2400 --seed 77`: 160 nodes and 479,523 orders, on each of two
otherwise idle 8-core virtual machines. On the second, every node also called `gc.collect()` once a minute.
They fulfilled 94.7% and 95.1% of the possible stored orders, kept 99.4%, and fulfilled all 20 key orders.

| kB a node a minute, in each third | Without the collection | With it |
|---|---|---|
| Nodes' memory | 26.36, 5.34, **4.35** | 25.53, 3.86, **1.68** |
| Stations' memory | 1.31, 0.41, 0.32 | 1.43, 0.41, 0.30 |
| Nodes' disks | 33.45, 1.29, 0.42 | 33.03, 1.28, 0.49 |
| Logs and simulators' files | 0, 0, 0 | 0, 0, 0 |

**Both fail the soak's test**, which wants under 1 kB, on the nodes' memory alone.

| Minute | Answer | Hand-over | Cores | Nodes' memory | With the collection: answer | Hand-over | Cores | Nodes' memory |
|---|---|---|---|---|---|---|---|---|
| 1 | 3.1 / 7.0 | 2.1 / 4.9 | 1.7 | 1,618 | 3.1 / 6.7 | 2.0 / 4.0 | 2.3 | 1,613 |
| 2 | 2.7 / 5.1 | 1.8 / 3.9 | 1.5 | 1,640 | 2.8 / 4.2 | 1.8 / 3.0 | 2.0 | 1,635 |
| 10 | 3.5 / 6.6 | 2.4 / 5.3 | 1.9 | 1,676 | 3.4 / 6.3 | 2.2 / 4.7 | 2.4 | 1,671 |
| 20 | 3.2 / 6.1 | 2.2 / 4.6 | 1.8 | 1,688 | 3.8 / 6.6 | 2.5 / 4.9 | 2.7 | 1,679 |
| 30 | 3.3 / 6.1 | 2.2 / 4.7 | 1.8 | 1,695 | 4.0 / 8.7 | 2.7 / 7.0 | 2.9 | 1,684 |
| 34 | 5.5 / 14.3 | 4.2 / 12.0 | 3.1 | 1,698 | 4.2 / 8.5 | 2.8 / 6.6 | 3.0 | 1,686 |
| 40 | 3.9 / 7.1 | 2.7 / 5.5 | 2.2 | 1,702 | 3.7 / 6.5 | 2.4 / 4.9 | 2.7 | 1,687 |

- The collection more than halves the last slope, and saved about 60 kB a node. That fits the free lists, but
  does not explain all of the rise. It shows no cost in latency; its cost in CPU cannot be told from the
  difference between two machines. Nodes have made this collection since 4dc169d, which was not itself soaked.
- Both runs end slower than their second minute. Latency follows the cores used, down as well as up: the first
  machine had a slow spell in minutes 33 to 36, which also lifts its last slope. One run on each machine cannot
  separate a slow drift from the machines' own changes of speed.

## Where the rest goes

These runs shared ten oversubscribed CPUs with other work, so nodes stalled and refused far more than usual.
That sets new peaks late, and lifts the slopes. Every 30 s, `/proc/PID/pagemap` gave each node's private pages by mapping.
Each minute, after its collection, a node wrote out `sys._debugmallocstats`, `mallinfo2` and SQLite's own count.

c7e6cf8, `--scale 0.03` for 65 minutes, as the mean of 12 nodes:

| kB a minute, in minutes | 5-10 | 10-20 | 20-30 | 30-50 | 50-65 |
|---|---|---|---|---|---|
| Anonymous memory, proportional | 20.1 | 8.4 | 3.4 | 2.3 | 0.8 |
| `malloc`'s heap | 11.2 | 4.3 | 2.0 | 1.4 | 0.6 |
| pymalloc's arenas | 9.3 | 4.2 | 1.5 | 0.9 | 0.2 |
| Libraries' data | 0.3 | 0.1 | 0 | 0 | 0 |
| Of the three, pages shared since the fork | 8.0 | 1.5 | 1.3 | 0.5 | 0.2 |

- **What is in use is flat.** Python's blocks took 10,468 kB in minutes 11 to 20, and 10,462 after minute 60. `malloc`'s
  rose by 13 kB, 9 of them SQLite's cache. Resident memory rose by 118 kB: free space that a peak had once touched.
- **It follows time, not orders.** With six times the load, minutes 20 to 30 rose by 2.8 kB a minute, and Python's blocks were
  flat from minute 7. From minute 15, each doubling of a node's age adds 50 to 70 kB, as a running maximum would. No run was long enough to see it stop.
- Pages that were copied late were compared with the parent's. About half had a new object in a block that was free at the fork.
  The others had been written to by a rare path, or by the method cache as it evicted a name.
- Nodes load no event loop library and map no data files. SQLite's WAL index is in its heap. The launcher gains about 1 MB
  when `pathlib` makes it rebuild its table of interned strings.
- One real filler turned up, a few hours old: an `lru_cache` of 4,096 waits in the planner's `cutoffs.py`, with keys that
  drift. Nodes with it gained roughly 10 kB a minute more, and would have for hours. It now has 32 entries (ac72faa), and a miss costs 8 µs.
  The census had missed it, since no node's objects lead to a function's cache. It counts those now.

| Option | Result, side by side with 20 or 60 nodes | |
|---|---|---|
| `malloc_trim` each minute, a SQLite cache of 64 kB, and the method cache emptied before forking | 1.7 kB a minute against 3.1 in minutes 20 to 30, but 6.5 against 5.0 in the ten before. 360 kB less a node. The minute's pause is about 0.9 ms, from 0.6. Latency is the same; CPU was 1 to 4% higher in the one pair of runs | kept, 7a041cc |
| Filling pymalloc's free blocks before forking | 120 kB less a node, for 1 MB once a machine. No clear change of slope | kept, 7a041cc |
| Forgetting rows one at a time | A checkpoint held up to 288 whole rows. Not soaked by itself | kept, 7a041cc |
| The small cache, spilling in a commit | 2.35 ms of CPU a commit with an hour's orders, against 2.00. Without spilling, 1.98 | spilling is off |
| Packing the entries that wait for a checkpoint | The arenas grew by 38 kB in minutes 10 to 30, against 35 without | 67446e1, reverted |
| `PYTHONMALLOC=malloc`, so that all can be trimmed | 28 kB a minute against 17 in minutes 2 to 12, 0.9 MB more a node, and 5% more CPU | no |
| Touching spare memory at the start | It would hide a leak as well | not tried |

pymalloc returns only whole arenas of 1 MB, so its high-water mark stays. After minute 20, its arenas seemed to be all of the rise; [they were not](#two-caches-below-python).

## Thirty minutes, with the changes

`tidewater --scale 0.15 --seconds 1800 --seed 12400005`: 60 nodes and 135,233 orders, twice side by side. Each run
had its own copies of Python's and the system's libraries, so that other programs could not move its proportional set size.

| kB a node a minute, in each third | 7a041cc | With the packing that was reverted |
|---|---|---|
| Nodes' memory | 21.66, 4.74, **1.51** | 20.66, 4.20, 0.48 |
| Stations' memory | 2.55, 0.46, 0.43 | 2.43, 0.51, 0.43 |
| Nodes' disks | 61.24, 3.30, 0.83 | 59.86, 3.57, **1.03** |
| Last third, from the samples every 30 s: `malloc`'s heap | -0.19 | -0.26 |
| pymalloc's arenas | 1.27 | 1.04 |

**Each fails the test on one line.** The minute's reading of a trimmed heap varies by some 4 kB a node, which is ±0.4 on these
slopes, so the two do not differ. They were not at full load either: short of CPU, they fulfilled 33 to 68% of the orders in the last third.

## Does latency drift?

No. Beside the 65-minute run, fresh networks of the same code and links ran for ten minutes on the same CPUs. These are medians of the ten minutes:

| Age in minutes | Answer | Hand-over | CPU an order |
|---|---|---|---|
| 32-41 | 4.1 / 21.2 | 2.8 / 17.1 | 14.4 |
| 1-10, at the same time | 4.4 / 21.7 | 2.9 / 19.5 | 14.9 |
| 53-62 | 5.6 / 20.2 | 3.8 / 16.5 | 16.0 |
| 1-10, at the same time | 5.9 / 22.2 | 4.3 / 18.0 | 16.9 |

The old network was no slower than the new ones, and both followed the machine. A drift of a few percent would not show.

## The release check

3ce167d, `tidewater --scale 0.4 --seconds 1800 --seed 7400`, once, on an 8-core virtual machine that ran nothing else.
Of 360,401 orders it fulfilled 97.1% of the possible stored ones, kept 99.68%, and fulfilled all 20 key orders.

| kB a node a minute, in each third | |
|---|---|
| Nodes' memory | 24.14, 3.07, **1.56** |
| Stations' memory | 1.35, 0.19, 0.02 |
| Nodes' disks | 47.12, 3.56, 0.78 |
| Logs and simulators' files | 0, 0, 0 |

**It fails the test on the nodes' memory.** The last third of the forty-minute run with collections gave 1.68, ten minutes later in its life.

| Minute | Fulfilled | Answer | Hand-over | Cores | Nodes' memory | Nodes' disks |
|---|---|---|---|---|---|---|
| 1 | 96.5% | 3.0 / 5.4 | 1.3 / 2.9 | 1.8 | 1,541 | 54 |
| 3 | 75.4% | 7.7 / 30.0 | 5.3 / 23.0 | 3.3 | 1,570 | 101 |
| 10 | 96.2% | 3.9 / 8.5 | 1.8 / 5.3 | 2.3 | 1,583 | 133 |
| 20 | 96.6% | 3.2 / 4.9 | 1.3 / 2.9 | 1.8 | 1,588 | 140 |
| 30 | 96.7% | 3.6 / 6.2 | 1.5 / 3.7 | 2.1 | 1,590 | 142 |

Minutes 2 to 5 were slow, and the generator stalled 23,443 times in the whole run. Other runs were then busy on neighbouring
virtual machines, which may be why. From minute 6 on, the share fulfilled and the median times are flat.

## Two caches below Python

These runs are `tidewater --scale 0.4 --seed 9101` on 8-core virtual machines, some two at a time. Every 30 s, another
process counted each node's private pages. Each minute it copied those of 20 nodes, to walk `malloc`'s chunks and
pymalloc's pools. In one run, a `perf_event` trap gave the Python stack of every page fault.

In minutes 20 to 24 of 0308052, `malloc`'s heap rose by 1.7 kB a minute and pymalloc's arenas by 0.9. I had expected the
arenas to be all of it.

| Cause | Evidence | Change |
|---|---|---|
| glibc's cache of freed chunks, `tcache`. It counts as in use, and `malloc_trim` cannot return the pages that it pins | 194 kB at minute 2 and 219 at 11, while resident free space went from 108 to 149 kB. With the changes below, the heap grew by 8.7 kB a minute in minutes 4 to 7; without the cache, by under 2 | The launcher and the node's systemd unit turn it off, 82743de |
| CPython's method cache keeps each name that C code makes for one look-up: `__match_args__` in `match`, and `search` in msgspec's patterns | 46 kB of those two strings at minute 3, and 51 at 14 | Emptied each minute, 82743de |
| Children used `malloc`'s holes in shared pages | 0.4 MB of holes at the fork, and half of the heap's late copies | Filled before forking, 82743de |
| Erasing a log built its zeros in the heap, and forgetting listed names | Nine in ten of the faults on new heap pages; an eighth of those in the arenas | Shared zeros, and a count, 999dfc4 |
| The WAL kept the size of its largest overshoot | 0.4 kB a minute on disk in minutes 20 to 24, of 0.7 | `journal_size_limit`, 999dfc4. A checkpoint takes up to 0.3 ms longer with short retention |

Three pairs of runs with and without both commits, side by side (`--scale 0.25 --seconds 150`, seeds 9301 to 9303), used
1.76 and 1.76 cores, and 998 and 1,054 MB. Median times were within 3%. Whichever run started first had the worse tail and
fulfilled 3 points fewer. A node that is started by hand, with `entlink node`, keeps glibc's cache.

### What is left

The arenas grow by about 15 kB divided by the age in minutes, so 0.6 kB a minute at minute 25. Rare paths that first write to a shared
page add about 0.2. Peaks are small and have no main source: about 32 kB above the level after a collection, and no line of code has
a sixth of that. A spell of overload sets a new peak: one added 40 kB to a node in two minutes, and would fail any last third.

On disk, `archive.db` and the logs keep their largest size too. Together they rise by about 0.4 kB a minute at the end.

| Option | Result | |
|---|---|---|
| Returning pymalloc's free pools and pages as they are | Counted in the copies: survivors pin them. Of 40 kB gained in minutes 2 to 14, under 5 were in free pages | no |
| Sorting each pool's free blocks, so that survivors drift down, and returning the pool's free end | Unproven. The arenas grew by 6 kB in minutes 4 to 16, against 20 in the draft below, but that run was overloaded from its start. It rewrites the interpreter's private structures, and needs a compiler. From Python it would race with the allocator that runs it | 8a45db7, reverted |
| `PYTHONMALLOC=malloc`, without `tcache` | 4% more CPU in nodes, 1 MB more a node, and the same rise in minutes 4 to 6. With `tcache`, 17 kB a minute at minute 9 | no |
| Emptying the method cache every 2 s | 35 kB less a node, and the same slope | no |
| A collection every 5 s, with 67446e1's packing | The arenas grew by 13.7 kB in minutes 3 to 7, against 12.7 | no |
| `PRAGMA shrink_memory` after each commit | No clear change of slope | no |

### The runs

The soak's own test, each on a machine with no other network on it. The minute's reading varies by about 3 kB a node,
which is ±0.3 on a slope.

| kB a node a minute, in each third | Seed | Nodes' memory | Nodes' disks | Cores, minutes 2 and 30 |
|---|---|---|---|---|
| 793467b, with the two commits | 9201 | 11.32, 0.70, **0.53** | 41.16, 1.87, 0.06 | 2.1, 2.2 |
| b4889c2 | 9202 | 8.25, 0.73, **1.10** | 41.82, 1.81, 0.55 | 1.9, 1.7 |
| A draft on 0308052: `shrink_memory`, the method cache every 2 s, and the list of names | 9101 | 7.92, 1.57, **1.29** | 43.66, 1.55, 0.33 | 1.5, 2.2 |
| b4889c2, with the sorted pools | 9202 | 5.47, 3.14, **3.66** | 45.61, 2.24, 0.37 | 2.1, 2.3 |

The last two were sampled as they ran. The draft's answers slowed from 2.4 to 3.6 ms along with its cores, which the first two runs
do not show. The run with sorted pools fulfilled 60 to 96% of a minute's orders, and I do not know whether its machine
or the change was the cause. A run of 0308052 that shared its machine from minute 18 was overloaded from minute 27, and gave 9.26 and 1.40.

Three more at b165ce2, each on an idle 8-core virtual machine, with no violation in 360,000 orders each:

| Seed | Nodes' memory | Nodes' disks | Cores, minutes 2 and 30 | Hand-over p99, minutes 2 and 30 |
|---|---|---|---|---|
| 5200 | 8.93, 0.96, **1.08** | 45.81, 1.51, 0.53 | 3.0, 2.5 | 7.2, 4.5 |
| 5201 | 10.21, 3.32, 0.58 | 42.02, 2.08, 0.36 | 1.9, 1.6 | 3.0, 2.3 |
| 5202 | 9.58, 1.53, 0.99 | 43.18, 1.44, 0.18 | 2.6, 2.3 | 5.2, 4.3 |

So three of the five runs with both commits pass, and their mean is 0.86.

## The rebuilt core

At 77529f1, ten minutes of `tidewater --scale 0.4` rose by 154, 73 and 71 kB a node a minute, in each third. `benchmarks.growth` saw
nothing, as it leaves capped tables out, and virtual delays vary too little to fill them. Real delays give most orders a plan of their own.

Four minutes of 40 nodes at twice the load, side by side:

| | Nodes' memory in each minute, MB | Cores |
|---|---|---|
| c0a837b | 379, 381, 382, 383 | 1.10 |
| The policy's caches at 1,024 and 256 entries | 385, 399, 410, 417 | 0.82 |
| All at 16 | 381, 385, 387, 388 | 0.83 |

So the caches are the cause, and a node of the metro gains nothing from large ones. They are now 256, as a hub needs a plan or two for each
link. At three times the load that gave 401, 414, 418, 423, 426, 428, 429 and 431 MB. No run was long enough to see it level off.

## With the compact heap

Sixteen nodes of the metro ran for 35 minutes, on a draft of [the shared pages](shared-pages.md). A node's heap grew by 0.75 MB in minutes 1 to 10, by 0.15 in the next ten, and by about 2 kB a minute at the end.
We walked the heaps at minutes 9, 11, 17 and 29. The live blocks had not grown. The free ones had, from 0.55 MB to 0.9. The heap never joins free blocks, so it keeps the peak of each size,
and each new peak is a little higher. The policy's plans, which are forgotten every minute, seem to make most of the peaks. Joining blocks would add work to every allocation, and we did not try it.

`benchmarks.growth` failed on four capped tables. One was the cache of pair IDs' prefixes, which kept those of dead epochs, and is now emptied with the plans.
The benchmark now allows each of the other three to grow up to a stated bound.

## The release of 0.4.0

Both runs were of `tidewater --scale 0.06` with `--retention 60`, on two cores of a busy machine. Neither had a violation, and the disks levelled off in both.

| Commit | Minutes | Orders | Kept | Nodes' rise in each third, kB a node a minute | Stations' |
|---|---|---|---|---|---|
| 6f97a34e | 40 | 72,247 | 99.4% | 28, 47, 3.1 | 14, 4.5, 2.8 |
| bbc246f4, with [shared pages](shared-pages.md) | 60 | 108,494 | 99.6% | 34, 6.8, 8.1 | 10, 3.9, 4.5 |

**Memory fails the soak's test, and in the second run its rise had not begun to slow again.** The 24 nodes went from 258 to 284 MB. Pages that stop being shared would
look like this, but so would a leak, and these runs cannot tell them apart.

## With and without the compact heap and shared pages

Four copies of 159bfc74 ran `tidewater --scale 0.06 --seconds 4500 --seed 9701` with `--retention 60`, side by side on four cores of a busy machine. Each had 134,212 orders and no violation.
Every 30 s we read each process's proportional anonymous and shared memory, which other programs cannot move. These are the means of 24 nodes and 8 stations.

| Variant | A node's MB, first and last | kB a minute in minutes 10-20 | 30-40 | 40-50 | 50-60 | 60-70 | A station's MB at the end | Its kB a minute in 60-70 | Cores | Hand-over p50, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Both | 10.3, 12.1 | 13.1 | 4.0 | 76 | 5.0 | 2.1 | 12.0 | 3.7 | 0.228 | 0.70 |
| The compact heap alone | 12.1, 13.6 | 8.9 | 5.9 | 79 | 6.4 | -1.3 | 12.6 | 4.4 | 0.226 | 0.69 |
| Shared pages alone | 10.8, 12.5 | 8.1 | 4.8 | 68 | 6.0 | -0.1 | 9.2 | 2.4 | 0.238 | 0.71 |
| Neither | 12.7, 14.0 | 10.7 | 4.3 | 50 | 3.5 | 1.7 | 9.9 | 2.1 | 0.232 | 0.70 |

**We had blamed both for the rise, and were wrong: it is about the same without them.** A fifth run, without either, showed what it is. It had eight nodes at twice the load for 40 minutes, and two of them and a station ran `tracemalloc`.

- **A node leaks nothing.** One had 331,751 live blocks at minute 4 and 331,569 at minute 40, and `malloc` had 9,487 and 9,485 kB in use.
- **Its resident memory keeps its peak.** That node gained 0.9 MB between minutes 16 and 22, when other work overloaded the machine, and 32 kB in its last 16 minutes. The table's minutes 40 to 50 are the same spell.
- **A station's tables fill slowly.** Its counts of grants and streams take 16 bytes for each order, up to 1,024 and 256 orders on each link. A link of the metro needs 40 minutes for that on average.

We removed both all the same, since neither is safe. A failed remapping could leave the launcher without its heap. The compact heap trusted the word before each block, so a driver's small overrun became a wild write, and it hid its blocks from the count above.
The cost here is 1.9 MB a node and 2% of the CPU, while a station saves 2.1 MB. Commit 159bfc74 has their code.

**The soak's test still fails,** with 2.08 kB a node a minute in the last third of the run without either.
A run of 100 minutes at 21d27301 (seed 9703, 180,716 orders, no violation) gave 3.62. That figure moves as other programs share the libraries. Its anonymous memory rose by 0.9, 0.9 and 1.1 kB a minute in the last three tens of minutes.
A run of 130 minutes at f5ec66ef (seed 9801, 233,664 orders) gave 1.04 for the nodes and 1.08 for the stations, against the limit of 1. Other work kept that machine full, and one failure was told 32 ms late, which we have not traced.
A run of 125 minutes at e2385ff2 (seed 9901, 225,205 orders, no violation) gave the nodes 17.6, 2.9 and -2.9 in its thirds. The test calls that unclear, since other programs shared the machine.
A quiet machine may pass the test. We had none for so long.

## Release 0.6.0

9cfd826e ran `tidewater --scale 0.4 --seconds 1800 --seed 9901` with `--retention 60`, on four cores of a busy machine. It had 160 nodes, 359,897 orders and no violation. It fulfilled 97.65% of the possible stored orders, and kept 99.59%.

| kB a node a minute | First third | Second | Last |
|---|---|---|---|
| Nodes' memory | 43.8 | 13.5 | **19.6** |
| Stations' memory | 3.2 | 1.3 | 0.95 |
| Nodes' disks | 8.7 | 0.7 | 0.4 |

**The nodes' memory had not levelled off after 30 minutes, so the soak's test fails.** A node grew from 13.6 to 14.4 MB. Other work slowed the cores from minute 24, but the calm minutes rose by about 10 kB too, which is more than the table above has from minute 30 on.
`python -m benchmarks.growth` found nothing that grows without a bound in 3.3 virtual hours. That suggests the heap's peak again, but only a longer run can show it.
