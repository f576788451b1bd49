# The scenarios' figures for 0.2.0 and 0.3.0

These stood in the manual until 0.4.0. In the first section, "this release" is 0.3.0. The other sections measured 0.2.0 (1aaec6d) beside
0.1.0 (c0a837b), against the targets of that time. All ran on an idle 32-core virtual machine with 1% loss, and passed the audit.

## This release beside 0.2.0

Commit 622945f and 0.2.0 in turn, three runs each of 20 s with the seed 7401.

| Scenario | Figure | This release | 0.2.0 |
|---|---|---|---|
| `overload` | share of the physical capacity | **0.907 to 0.912** | **0.935 to 0.941** |
| | orders fulfilled, of 1.5 times that capacity | 60.3 to 60.7% | 61.8 to 62.2% |
| | kept | 98.7 to 98.8% | 98.6 to 98.8% |
| | hand-over p50 / p99, ms | 1.0 / 2.6 to 2.7 | 0.9 to 1.0 / 2.2 to 2.8 |
| | cores | 2.5 to 2.6 | 2.0 to 2.2 |
| `tidewater` | possible stored orders fulfilled | **94.4 to 95.2%** | **95.6 to 95.8%** |
| | kept | **99.2 to 99.4%** | **99.4 to 99.5%** |
| | one-sided pairs, of about 255,000 | 19 to **33** | 15 to **35** |
| | hand-over p50 / p99, ms | 0.9 to 1.1 / 3.1 to 4.4 | 0.9 to 1.0 / 3.0 to 3.2 |
| | heralds a second | 10,300 | 10,300 |
| | cores | 4.3 to 5.0 | 3.8 to 4.1 |
| | memory | **4.6 to 4.7 GB** | 3.9 to 4.0 GB |
| | ready in | 5.7 to 6.2 s | 5.5 to 8.0 s |

This release counts capacity up to the last fulfilment, and 0.2.0 only up to the last order. That is about a quarter of the gap
in the first row. On a virtual machine whose host withheld its CPUs, both releases served far less, and both failed the audit.
[The journal](cost-of-the-fixes.md) has those runs.

## Under overload

Runs of 20 to 30 s, and 10 s for `pulse`. All but `overload` and `pulse` ran two at a time.

| Scenario | Figure | Measured | c0a837b | Target |
|---|---|---|---|---|
| `overload` | share of the physical capacity | **0.948** to 0.952 | 0.919 to 0.930 | 0.95 |
| | kept | 98.8 to 99.0% | 98.6 to 98.9% | 98.5% |
| | wait p99 | 180 to 181 ms | 179 to 182 ms | |
| | answer p99 | 81 ms | 5 to 7 ms | |
| | hand-over p50 / p99, ms | 0.9 / 2.1 to 2.4 | 1.4 to 1.8 / 3.4 to 4.5 | |
| | cores | 2.0 to 2.1 | 2.4 to 3.1 | |
| `overload --load 2` | share of capacity | 0.981 to 0.984 | 0.955 to 0.967 | 0.98 |
| | kept | 97.8 to 98.2% | 97.4 to 97.9% | 97.5% |
| `rough` | share of capacity | 0.938 to 0.945 | cannot run it | 0.93 |
| | kept | 98.7 to 98.8% | | 98.5% |
| `uneven` | share of capacity | **0.898 to 0.908** | 0.771 to 0.795 | 0.92 |
| | kept | 99.1 to 99.3% | 99.1% | 98.5% |
| `fleeting` | orders fulfilled | **56** to 68% | 5 to 9% | 65% |
| | on the worst link | **34** to 54% | 0 | 40% |
| | kept | **97.4** to 98.3% | 95.0 to 97.1% | 98% |
| `crowded` | key orders fulfilled | all | all | all |
| | modest applications' orders | **94.9** to 95.5% | 92.5 to 93.4% | 95% |
| | share of capacity | **0.798** to 0.804 | 0.784 to 0.792 | 0.8 |
| | kept | 99.6 to 99.7% | 99.5 to 99.7% | 98.5% |
| `pulse` | orders fulfilled | **80 to 87%** | 37 to 43% | 97% |
| | kept | **98.0 to 98.6%** | 93.9 to 97.9% | 99% |
| `tunable` | sets a second on a good link | 66 to 67 | 18 to 19 | 63 |
| | orders fulfilled on the weak links | 89 to 92% | 0 | 85% |
| | kept | 99.9% | 97.2 to 97.7% | 98.5% |

Three more seeds of `overload`, of 20 s, gave **0.942 to 0.948** with 98.7% kept. The baseline, commit 522fb56,
ran them in turn and gave 0.904 to 0.915. It takes 8.5 to 9.9 cores for 10 s of `tidewater`, to 3.8 to 4.0 now.

`tunable` has other physics than the rest, which are all [fixed links](../docs/physics.md#tunable-links).

- **`overload`.** A controller with no delays and no promises gets 0.963, and keeps 64%.
  [scheduling.md](../docs/scheduling.md#figures) compares it and the other policies. Answers are slow because an order may
  [wait](../docs/scheduling.md#who-gets-in) for the one in front, which is worth 0.025 of capacity.
- **`uneven` and `fleeting`** lose the rest to the hand-over, which comes out of each pair's life. In virtual time,
  hand-overs of 0.43 ms give 0.951 and 91%, and those of 1.3 ms give 0.878 and 60%.
- **`pulse`** is limited by its hub, which is one process. It gets through 70 to 90 orders before the rest are too late.

Through the Python clients, with default garbage collection and no loss (`python benchmarks/main_job.py --links 8 --seconds 10`):

| Client | Share of capacity | c0a837b | Kept | The requester's CPU for an order | c0a837b |
|---|---|---|---|---|---|
| `AsyncClient` | 0.934 to 0.964 | 0.925 to 0.942 | 98.6 to 99.4% | 0.9 to 1.0 ms | 1.0 ms |
| `Client` | 0.939 to 0.966 | 0.926 to 0.940 | 98.8 to 98.9% | 1.3 to 1.6 ms | 1.7 to 1.8 ms |

## The metro

400 nodes and 1,200 links, for 20 s (`tidewater`) and 12 s (`tidewater-serial`). Ratios are of runs with one seed.

| Figure | `tidewater` | c0a837b | `tidewater-serial` | c0a837b | Target |
|---|---|---|---|---|---|
| Possible stored orders fulfilled | **96.7 to 97.0%** | 93.1 to 96.2% | 99.8 to 99.9% | 97.2 to 99.5% | 97%; 99% |
| Kept | 99.6 to 99.7% | 99.5 to 99.6% | 99.98% | 99.9% | 99.5% |
| Cores | 3.6 to 3.7 | 4.9 to 5.6 | 4.0 to 4.3 | 5.7 to 6.9 | |
| as a ratio | **0.65 to 0.75** | | **0.61 to 0.75** | | 0.4 |
| Hand-over p50, ms | 0.87 to 0.93 | 1.8 to 2.0 | 0.81 to 0.88 | 2.1 to 2.4 | |
| as a ratio | **0.47 to 0.51** | | 0.34 to 0.42 | | 0.4 on `tidewater` |
| Hand-over p99, ms | 3.0 | 5.2 to 9.5 | 2.7 to 2.9 | 6.3 to 13.5 | |
| as a ratio | 0.32 to **0.58** | | 0.21 to 0.46 | | 0.5 on `tidewater` |
| Answer p50, ms | 2.9 to 3.1 | 3.7 to 4.0 | 3.3 to 3.6 | 4.1 to 4.6 | |
| Answer p99, ms | **29 to 66** | 8 to 16 | 7.6 to 8.4 | 10 to 29 | half, on `tidewater` |
| Wait for a stored order, p99, ms | 141 to 142 | 142 to 145 | 1,180 to 1,310 | 1,430 to 1,490 | |
| Heralds a second | 10,900 to 11,200 | 10,600 to 10,800 | 9,600 | 9,500 | about 10,000 |
| One-sided pairs in 10,000 | 0.4 to 0.8 | 0.4 to 1.5 | up to 0.2 | up to 0.3 | 1 |
| Key orders admitted | all | all | all | 99.5 to 99.7% | 99% |
| Hopeless orders refused | all | all | all | all | all |
| Memory | 3.9 to 4.0 GB | 3.9 GB | 4.0 GB | 3.9 GB | 4 GB |
| Ready in | 5.1 to 5.5 s | 3.2 to 5.5 s | 5.3 to 6.3 s | 3.1 to 3.4 s | 15 s |

The slow answers are those of orders that wait on the few overloaded links. Most of the orders that are not fulfilled
are refused there too. [journal/straight-core.md](straight-core.md) says where the CPU goes.

`storm`, for 15 s, had 5 to 12 faults. Links served again within 0.09 s of a fault's end (the target is 0.3 s), and every
key order stayed on pace. 96.4 to 96.9% of possible orders were fulfilled, and 99.7% kept.

## A full machine

Runs of 6 to 8 s, of which the first second or two are spent on the sudden start. Rows without a range are single runs.

| Run | Stored orders a second | Kept | Hand-over p99 | Cores |
|---|---|---|---|---|
| `tidewater --load 3`; 91% of possible orders | 1,269 | 99.6% | 3.8 ms | 11 |
| `tidewater --load 10` | **1,061 to 1,396** | 99.2 to 99.3% | **11 to 15 ms** | 13 to 15 |
| the same at c0a837b | 612 to 637 | 95.6 to 97.2% | 37 to 44 ms | 18 to 19 |
| its target | 3,600 | 98% | 10 ms | |
| `tidewater --load 20`; the target is 2,900 | **701** | 97.7% | 27 ms | 13 |
| `hub`: bursts on 120 links of one node; 64 to 76% | 160 to 189 | 97.8 to 98.6% | 15 to 18 ms | 1.3 |
| the same at c0a837b, with its worker processes; 70 to 82% | 175 to 206 | 97.3 to 98.6% | 22 to 28 ms | 3.0 to 3.5 |

At ten times the load, the applications take 5 to 6 cores more, and the kernel's interrupts 2. About half of the
key orders are refused for `cpu` then, where c0a837b admitted nearly all.

Twenty applications that order single pairs at 1.5 times one link's capacity get 66.5% of them, with no failure, and
their answer p99 is 7.8 ms.
