# Every run behind the figures of 0.6.0

**The field's waits and shares meet their targets. Every target for CPU time is missed, and so are five floors, which 0.5.0 misses alike on these seeds.** No audit found a violation.
[Performance](../docs/performance.md) has the medians beside the targets.

## Method

Each run is `benchmarks.targets.measure` at its full length, on seeds 86101, 86102 and 86103, and each cell has them in that order. 0.5.0 is db392d99.
We used three virtual machines of 32 cores (AMD EPYC, CPython 3.11.2) that ran nothing else. The first ran 3a2a02fc, and the others acf6d881, which adds two fixes, to windows and to look-ups. Three later fixes of the client library were not measured.

"Withheld" is the CPU seconds that the host withheld from a run's CPUs, from its start to the end of its audit. In brackets is that share while orders came, where it reached 1%; 0.5.0 does not report it.
‡ marks seeds that ran at once, on ten cores each.

## The first machine

| Run | Figure | Measured | Kept, % | Withheld |
|---|---|---|---|---|
| `overload` ‡ | share of capacity | 0.8966, 0.9125, 0.8939 | 98.37, 98.41, 98.49 | 14.6 (4.5%), 15.0 (4.5%), 11.1 (3.4%) |
| `overload --load 2` ‡ | the same | 0.9716, 0.9837, 0.9776 | 98.03, 98.28, 97.94 | 0.1 each |
| `rough` ‡ | the same | 0.9445, 0.9625, 0.9444 | 98.30, 98.93, 98.25 | 0.1, 0, 0 |
| `uneven` ‡ | the same | 0.9015, 0.9039, 0.9086 | 98.49, 98.20, 98.51 | 0, 0.1, 0.1 |
| `crowded` ‡ | the same | 0.7839, 0.7918, 0.7899 | 99.36, 99.57, 99.51 | 0.1 each |
| | modest orders, %; key orders | 96.33, 96.79, 97.32; all | | |
| `tunable` ‡ | sets a second; weak orders, % | 68.4, 68.7, 69.2; 96.3, 94.2, 95.6 | 99.66, 99.66, 99.70 | 0 |
| `fleeting` | orders, % | 91.02, 91.58, 89.78 | 98.50, 98.72, 98.72 | 0 |
| `bright` | `sense`; `block`, % | 100, 99.70, 99.99; 100, 99.79, 100 | 100, 100, 99.99 | 0.1, 0, 0 |
| | `stream`, %; `rekey` | 99.08, 100, 98.93; all | | |
| `town` | orders not fulfilled | none | 100 | 0.4, 0.5, 0.6 |
| | `prompt`'s p50; p99, ms | 5.17, 5.72, 5.48; 10.3, 10.5, 11.2 | | |
| | cores | 4.67, 4.67, 4.76 | | |
| 0.5.0 | `prompt` orders not fulfilled | 12, 6, 7 | 100 | 0.8, 2.4, 0.5 |
| | `prompt`'s p50; p99, ms | 18.8, 18.0, 17.7; 32.7, 32.7, 31.0 | | |
| | cores | 6.57, 6.73, 6.18 | | |
| `field` | not fulfilled, of 35,896 `prompt`; 13,384 `sense` | 1, 2, 2; 3, 2, 0 | 100 | 0.7, 0.4, 0.3 |
| | of 15,264 `stream`; 7,244 `rekey` | 1, 0, 2; none | | |
| | `prompt`'s p50; p99, ms | 5.42, 5.74, 5.29; 11.5, 10.6, 10.1 | | |
| `quick` | not fulfilled, of 35,819 of 9 ms; 26,933 of 12 ms; the rest | 36, 73, 118; 1, 4, 13; none | 99.94, 99.93, 99.92 | 0.3, 0.3, 0.2 |
| `rolling` | orders, % | 98.01, 98.06, 98.24 | 99.93, 99.98, 99.96 | 0.4, 0.2, 0.6 |
| | links back after a kill, ms; a lost host, s | 51, 35, 45; 1.25, 1.24, 1.24 | | |
| `tidewater` | stored orders, % | 97.39, 96.98, 97.56 | 99.68, 99.68, 99.77 | 0.6, 0.2, 1.9 |
| | the service's cores; the applications' | 3.16, 3.05, 3.38; 0.507, 0.475, 0.553 | | |
| | MB; the recorders' share, % | 5,043, 5,029, 5,062; 2.78, 2.85, 3.05 | | |
| | hand-over p50; p99, ms; one-sided pairs | 0.52, 0.50, 0.53; 2.1, 2.1, 2.2; 8, 3, 0 | | |
| 0.5.0 | stored orders, % | 97.36, 97.25, 97.78 | 99.62, 99.76, 99.82 | 0.1 each |
| | the service's cores; the applications' | 3.78, 3.56, 3.49; 0.500, 0.475, 0.532 | | |
| | MB | 5,354, 5,268, 5,273 | | |
| | hand-over p50; p99, ms; one-sided pairs | 0.55, 0.55, 0.54; 3.3, 2.2, 2.1; 8, 16, 0 | | |

## The second machine: were the floors a regression?

**That was our first guess, and it was wrong.** `uneven` had reached 0.939 on seed 7401, and now had 0.904 on a quiet host. So we repeated some runs beside 0.5.0. The host withheld at most 0.1 s from each.

| Run | Share of capacity | Kept, % | 0.5.0's share | 0.5.0 kept, % |
|---|---|---|---|---|
| `overload`, alone and in turn | 0.9552, 0.9633, 0.9579 | 98.58, 98.72, 98.45 | 0.9514, 0.9612, 0.9581 | 98.55, 98.76, 98.66 |
| `uneven` ‡ | 0.9046, 0.9046, 0.9102 | 98.57, 98.19, 98.71 | 0.9019, 0.9054, 0.9091 | 98.68, 98.44, 98.76 |
| `uneven` ‡, in memory | 0.9106, 0.9088, 0.9124 | 98.38, 98.26, 98.51 | | |
| `overload --load 2` ‡ | | | 0.9722, 0.9833, 0.9790 | 97.99, 98.21, 98.06 |
| `rough` ‡ | | | 0.9404, 0.9539, 0.9399 | 98.11, 98.78, 98.32 |
| `crowded` ‡ | | | 0.7804, 0.7867, 0.7897 | 99.40, 99.52, 99.63 |
| `overload`, virtual, and then seed 7401 | 0.943, 0.952, 0.947; 0.962 | | 0.940, 0.950, 0.946; 0.961 | |
| `uneven`, the same | 0.891, 0.894, 0.895; 0.906 | | 0.887, 0.890, 0.892; 0.896 | |

The seed explains the drop of `overload` from 0.971. It explains only about a third of that of `uneven`, and we did not trace the rest, which 0.5.0 shares. `uneven` never ran alone on 32 cores.

| Run | Orders a second | Kept, % | Cores | Withheld |
|---|---|---|---|---|
| `tidewater --load 10`, stored | 2,086, 2,277, 2,317 | 99.39, 99.22, 99.36 | 18.8, 19.5, 19.5 | 8.9 (2.6%), 1.5, 1.1 |
| 0.5.0 | 1,875, 2,115, 2,085 | 99.38, 99.34, 99.29 | 18.5, 19.4, 19.2 | 3.7, 4.1, 1.1 |
| `exchange --load 3`, stored | 3,285, 3,124, 3,379 | 99.99, 99.98, 99.98 | 18.5, 18.0, 18.8 | 5.7 (2.1%), 9.5 (3.4%), 3.0 (1.1%) |
| 0.5.0 | 2,975, 2,863, 3,046 | 99.96, 99.97, 99.99 | 19.4, 19.4, 19.5 | 4.2, 6.1, 2.0 |
| `swarm` | 3,798, 4,419, 4,511 | 100 | 22.5, 24.3, 24.7 | 58.2 (4.5%), 4.1, 3.9 |
| 0.5.0 | 3,132, 3,141, 3,192 | 100 | 22.0, 22.8, 22.8 | 25.2, 17.3, 11.7 |

At load 10, a quarter of the CPU time was idle, while 14 cores ran nodes and 23 nodes queued. That is the shape that [earlier tables](where-the-time-goes.md) show.

## The third machine

| Run | Figure | Measured | Kept, % | Withheld |
|---|---|---|---|---|
| `overload` ‡, `sync8+delay2.5+loss5` | share of capacity | 0.9051, 0.9148, 0.9113 | 98.30, 98.63, 98.16 | 0.1 each |
| `overload` ‡, `stall200` | the same | 0.9459, 0.9590, 0.9516 | 98.27, 98.70, 98.53 | 0, 0.1, 0.1 |
| `overload` ‡, `sync40` | the same | 0.9421, 0.9561, 0.9506 | 98.38, 98.77, 98.41 | 0 |
| `crowded` ‡, `sync40` | modest orders, % | 94.22, 93.27, 93.72 | 99.20, 99.53, 99.31 | 0.1 each |
| `fleeting`, `delay1` | orders, % | 83.25, 86.66, 84.20 | 98.87, 99.15, 99.04 | virtual |
| `fleeting`, `delay2.5` | the same | 33.97, 36.28, 30.82 | 97.76, 98.95, 97.79 | virtual |
| `pulse` | `array`; `sense`, % | 99.56, 99.56, 99.78; 99.80, 100, 99.79 | 99.71, 99.79, 99.78 | 0, 0.1, 0 |
| `exchange` | stored orders, %; cores | 99.51, 99.995, 100; 13.1, 11.5, 11.5 | 99.98, 99.995, 100 | 19.3 (5.7%), 5.9 (1.7%), 1.5 |
| `tidewater-serial` | stored orders; keys on pace, % | 99.59, 99.52, 99.57; 100, 99.9, 99.9 | 99.97, 99.98, 99.98 | 1.6, 0.5, 0.5 |
| `storm`, with 5, 8 and 3 faults | slowest recovery, ms; untouched links | 69, 91, 80; 1.001, 1.000, 1.258 | 99.64, 99.45, 99.69 | 2.8, 0.4, 207 |
| `tidewater --load 20`, first seed | stored orders a second | 244 | 96.9 | 305 (45%) |
| 0.5.0 | the same | 184 | 91.3 | 341 |
| `tidewater --load 40`, first seed | the same | 222 | 96.5 | 259 (43%) |

The host withheld nothing during the orders of the third `storm`, so its 1.258 probably comes from a starved run without faults. **Loads 20 and 40 fell into the same spell, and say nothing of a quiet machine.** We had no time for more seeds.

`benchmarks.failures`, with the first seed, then lost 0.3 s. Killed nodes' links were all back after 0.09, 0.10, 0.07, 0.10 and 0.11 s, and stations' after 0.44, 0.44, 0.45, 0.44 and 0.50 s. Half of a station's links were back within 0.13 s. Its other events were not run.

The benchmarks of pairs, swaps and the client each ran once there. The last printed no figures for measured pairs on that machine. On a busy Intel machine, it gave 80 µs for an order, and 1.38, 0.26 and 0.10 µs for a measured pair in blocks of 10, 100 and 1,000.
The counts of an order's cost and the standing orders are virtual runs of 68141c79.
