# Why the metro's goodput fell as its load rose

This follows [steady shedding](steady-shedding.md). Unless they say otherwise, the figures are single runs of `python -m benchmarks.full_machine` for 5 or 6 s, on
AMD EPYC virtual machines of 32 cores. "Withheld" is the cores that the machine's host took away. One or two of those cost about a fifth of the goodput, so every row gives them.

## Where the time went

| At 6f97a34e | Stored orders a second | Cores: nodes, stations, applications | Kernel and interrupts, in all | Idle | Withheld |
|---|---|---|---|---|---|
| Load 10 | 1,957 | 15.3, 3.2, 3.7 | 5.6 | 8.2 | 1.3 |
| Load 20 | 1,960 | 16.0, 3.6, 4.1 | 5.2 | 6.9 | 0.6 |
| Load 40 | 1,455 | 15.6, 3.3, 4.7 | 5.1 | 7.0 | 0.7 |
| Load 10, folders in memory | 2,542 | 16.6, 3.8, 4.0 | 4.8 | 6.7 | 0.9 |
| Load 40, folders in memory | 1,435 | 14.8, 3.3, 4.8 | 4.5 | 7.8 | 2.0 |

Over nine refusals in ten were for `cpu`. The nodes had the same time at every load, so we counted what they spent it on. Each kind of order ran alone, on 88 nodes and 7 cores.

| Order | CPU in ms: nodes, stations, applications | Ratio of the sum |
|---|---|---|
| 1 pair | 4.3, 0.8, 1.1 | 1 |
| A set of 8 | 5.3, 1.3, 1.5 | 1.3 |
| 8 pairs one by one | 7.3, 2.1, 2.1 | 1.8 |
| 100 measured pairs | 9.1, 2.2, 1.7 | 2.1 |

From such counts, we estimate that the nodes' cores were used as follows.

| | Stored orders | Orders for 100 measured pairs | Key orders | Refusals |
|---|---|---|---|---|
| Load 10 | 13 | 1.7 | 0.5 | little |
| Load 40 | 9 | 3.8 | 1.2 | 1.3 |

We had guessed that refusals were the main cause. It was the gap, which counted every order alike. It thinned the frequent and cheap orders, and spared the rare and dear ones, whose number grew with the load.

## What changed

**An order takes as many gaps as it makes work, up to two.** So flows share the CPU time, and not the number of orders. On 7 cores at load 20, this alone gave 537 stored orders a second against 462.
It makes no order cheaper. Part of its gain is paid for by the dear kinds: on 32 cores at load 20, the measured orders got 52 to 54% against 62%.

- The limit of two comes from the audit, which excuses no refusal if another application got over twice the orders that this one asked for.
  Beside a flood of single pairs in virtual time, measured orders got 98% if they came a quarter as often as the flood was served, and 88% at 0.42. Before, they got 100% and 97%.
- We first required an order's whole credit in advance. A flow's cheap orders then shut out its own dear ones, so a dear order now leaves a debt.

**A station's process reads its links' rates in groups of eight, 5 ms apart.** A log of its long turns showed that they came exactly 100 ms apart, in all stations at once. Every busy link was read on the same tick,
to share a wake-up. That was meant for a few busy links, but key orders keep all 150 busy. Each such turn took 4 to 8 ms, and heralds waited behind it.
At load 20 the simulator's lateness at p99 fell from 9.9 to 5.1 ms, and the hand-over's from 12.3 to 10.2.

We first took each link's phase from a hash of its name. That costs a small network more wake-ups, and it shifted the photons of two seeded tests of one link, which then failed.
A process with eight links or fewer now behaves as before.

**Each node of a large, busy machine keeps to four CPUs.** In one pair of runs the nodes took 13.2 cores against 14.0, but for the same goodput, as they waited a little longer.
In an earlier pair, groups of four CPUs took 3% less for an order than groups of eight. On 7 cores, where we switched the CPUs twice a second within one run, four in place of seven gained under 2%.
So it applies only above 12 CPUs, and its gain is small and unsure.

| At 02f9887a, on one machine and seed | Stored orders a second | Kept | Hand-over p99, ms | Idle | Withheld |
|---|---|---|---|---|---|
| Load 20, with none of the three | 1,448 | 99.4% | 12.3 | 8.8 | 2.9 |
| Load 20, with the first two | 1,808 | 99.6% | 10.2 | 8.4 | 1.6 |
| Load 20, with all | 1,807 | 99.6% | 9.6 | 8.9 | 1.5 |
| Load 10, with all | 2,788 | 99.3% | 8.1 | 7.2 | 0 |
| Load 40, with all | 2,102 | 99.8% | 10.4 | 6.6 | 0 |
| `--scale 2.5 --load 4`, with all | 2,146 | 99.3% | 9.4 | | 0.3 |

Load 40 now gives 0.75 of load 10, and gave 0.74 in the first table, where load 10 lost more to its host. We have no undisturbed run at load 20, so these runs do not show whether load 40 reaches 0.8 of that.
The thousand nodes had 2,032 on the first table's machine, so they have not clearly gained.

These runs of 8 s took turns on 7 cores of a shared machine, at `--scale 0.22`, with three new seeds. The later commit has other changes too. Every audit was clean, and at least 99.2% were kept.

| Stored orders a second | 6f97a34e | 1d6d49b0 |
|---|---|---|
| Load 20 | 383, 400, 444 | 402, 455, 547 |
| Load 40 | 271, 323, 321 | 335, 409, 454 |
| Their ratio, whose target is 0.8 | 0.71, 0.81, 0.72 | 0.83, 0.90, 0.83 |

## What gained nothing

| Limit of lateness, with the first share raised to match | Load | Stored orders a second | Kept | p99, ms | Idle | Withheld |
|---|---|---|---|---|---|---|
| 0.75 ms | 10 | 2,554 | 99.1% | 10.3 | 6.1 | 0.2 |
| 0.75 ms, with 12 station processes in place of 8 | 20 | 2,161 | 99.5% | 10.1 | 6.2 | 0.5 |
| 0.9 ms | 20 | 1,879 | 98.6% | 15 | 6.5 | 1.3 |
| 0.9 ms, with groups of four CPUs, twice | 20 | 2,366 and 2,178 | 96.4 and 98.6% | 25 and 17 | 5.5 and 6.0 | 0 and 0.1 |
| 1.5 ms | 20 | 1,882 | 92.4% | 34 | 5.5 | 0 |

The last three rows still had the stations' common tick, and the larger batches below.

- **A higher limit wins one or two of the idle cores, and loses admitted orders.** More station processes may deserve a run of their own, as each of eight is running or waiting for 70% of the time.
- **The kernel wastes little.** In a trace of its scheduler on 7 cores, four fifths of the nodes' waiting came while all of their CPUs were busy, though those were a third idle on average. The work comes in bursts.
- **Short slices for the stations, and other divisions of the CPUs,** ran while the host withheld 5 or 6 cores. They all gave about 900 a second, which shows nothing.
- **Larger batches of lone pairs** are in the commit "Try larger batches of lone pairs on a full machine". They saved a tenth of all heralds. But on 7 cores those orders were kept in 99.0 and 99.2% of cases,
  against 99.7 and 99.3%, and goodput did not rise.

We did not build these, for which a profile gives a bound.

| Idea | At most this much of the nodes' CPU |
|---|---|
| Batches of 9 s for key orders on a full machine. The audit calls 6 s a standstill. | 6% at load 40 |
| Refusals that stand for 2 s | 2.5% at load 40 |
| Resting verdicts for measured orders | 2% |
| Counting the load less often | 1.5% |

## The distance to the roofline

At load 10, after its first second, the machine fulfils about 3,100 stored orders a second on 23.5 cores. That is 7.6 ms for each, with the measured orders and the refusals.
The same cores would need 6.9 ms for 3,400 a second, and 4.7 ms for 5,000. All 32 would give 4,200 at today's cost. The links allow about 3,700 at load 10, and 6,600 at load 20.

On 7 cores at load 10, `perf` divided the time as follows. No single function of the service stands out.

| | Share of the cores |
|---|---|
| The nodes outside the kernel | 36% |
| The stations and the applications outside the kernel | 10% and 8% |
| Sending | 6% |
| The nodes' writes and syncs, with the disk's worker | 3% |
| The rest of the kernel | 6% |
| Idle | 31% |

So the limit is still the Python of an order's 15 turns, which run on cold caches. A node has only about 15 orders' ends a second, so even a full machine seldom lets two of them share a turn or a sync.
The first second serves about 40% fewer, as it admits every key order. The fourth serves a tenth to a third fewer, presumably as their first batches all close in it.
