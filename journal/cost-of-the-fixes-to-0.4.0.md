# What the fixes to 0.4.0 cost together

Each scenario ran three times at 37ab9283 and three times with the fixes, in turn, on a 32-core virtual machine that ran nothing else. The command was
`python -m benchmarks.targets`. Every run was audited, and none had a violation. The cells have all three runs, in order.

## Small networks

These ran for 10 s on the seed 9101, at cb0f31ca. The host withheld under 1.5 s of CPU time in each pass.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| `overload` | share of capacity | 0.960, 0.959, 0.959 | 0.960, 0.959, 0.958 |
| | kept, % | 98.6, 98.7, 98.8 | 98.7, 98.6, 98.6 |
| `rough` | share of capacity | 0.952, 0.954, 0.950 | 0.955, 0.951, 0.954 |
| `uneven` | share of capacity | 0.930, 0.931, 0.936 | 0.935, 0.930, 0.937 |
| `fleeting` | orders, % | 93.0, 92.7, 91.2 | 93.0, 93.0, 92.9 |
| `crowded` | share of capacity | 0.794, 0.791, 0.781 | 0.795, 0.792, 0.789 |
| | modest orders, % | 94.3, 93.8, 93.4 | 94.8, 94.8, 95.0 |
| `tunable` | sets a second on a good link | 70.7, 70.1, 69.5 | 70.6, 70.1, 70.5 |
| `bright` | sensing orders, % | 99.9, 99.9, 99.5 | 100, 100, 100 |
| `pulse` | orders, % | 99.4, 99.4, 99.2 | 99.3, 99.6, 99.6 |
| all eight | CPU seconds, with the load and the audit | 312, 330, 356 | 359, 373, 378 |

## Large networks

These ran for 8 s on the seed 9102, at 4d7df619. The host withheld much CPU time, and more from the passes with the fixes, so small differences mean little.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| all five | CPU time withheld, s | 93, 17, 48 | 80, 302, 96 |
| `tidewater` | possible stored orders, % | 97.1, 97.4, 97.1 | 97.3, 96.9, 97.2 |
| | the service's cores | 3.72, 3.21, 3.15 | 3.56, 4.37, 3.85 |
| | memory, GB | 3.66, 3.65, 3.66 | 3.77, 3.79, 3.80 |
| | hand-over p50, ms | 0.61, 0.53, 0.52 | 0.52, 0.70, 0.57 |
| `tidewater-serial` | possible stored orders, % | 99.4, 99.6, 99.6 | 99.7, 99.3, 99.6 |
| | the service's cores | 4.06, 4.19, 4.10 | 4.19, 4.84, 4.65 |
| `storm` | untouched links, against no faults | 1.000, 0.998, 1.003 | 0.999, 1.003, 1.001 |
| `tidewater --load 10` | stored orders a second | 1,894, 2,142, 1,689 | 1,363, 1,809, 1,555 |
| `exchange` | orders, % | 91.7, 100, 100 | 79.1, 36.4, 100 |

## After the second batch of fixes

These ran for 8 s on the seed 20901, at e28b793f, which has no compact heap and shares no pages. The host again withheld much CPU time.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| all six | CPU time withheld, s | 264, 126, 56 | 152, 205, 210 |
| `overload` | share of capacity | 0.950, 0.944, 0.944 | 0.951, 0.954, 0.953 |
| `tidewater` | possible stored orders, % | 96.0, 97.3, 96.7 | 97.1, 97.2, 89.7 |
| | kept, % | 99.5, 99.6, 99.4 | 99.5, 99.6, 96.7 |
| | the service's cores | 4.83, 3.83, 3.73 | 4.12, 3.86, 6.69 |
| | memory, GB | 3.67, 3.67, 3.67 | 5.14, 5.14, 5.16 |
| | hand-over p50, ms | 1.15, 0.68, 0.65 | 0.59, 0.59, 1.51 |
| `tidewater-serial` | possible stored orders, % | 99.5, 99.7, 99.8 | 99.7, 99.7, 99.8 |
| | the service's cores | 6.18, 5.40, 4.73 | 4.15, 4.92, 4.38 |
| `storm` | untouched links, against no faults | 0.994, 0.999, 0.998 | 0.992, 0.909, 1.008 |
| | slowest recovery, ms | 83, 87, 74 | 78, 319, 74 |
| `tidewater --load 10` | stored orders a second | 1,732, 2,592, 1,910 | 1,458, 959, 967 |
| `exchange` | orders, % | 92.5, 81.3, 98.0 | 79.7, 99.3, 97.5 |

Memory has risen by two fifths. At ten times the load, the median is half of 0.4.0's. These runs cannot tell how much of that is the fixes' and how much the host's.

The small networks ran for 8 s on the seed 20902, at 72a7385b. The host withheld under 3 s in each pass.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| `rough` | share of capacity | 0.945, 0.946, 0.942 | 0.943, 0.944, 0.943 |
| `uneven` | share of capacity | 0.930, 0.935, 0.926 | 0.933, 0.923, 0.927 |
| `fleeting` | orders, % | 89.8, 89.2, 90.0 | 90.6, 89.7, 90.5 |
| `crowded` | share of capacity | 0.788, 0.789, 0.786 | 0.790, 0.787, 0.794 |
| | modest orders, % | 91.6, 92.7, 92.7 | 91.4, 91.9, 92.7 |
| `tunable` | sets a second on a good link | 69.9, 70.0, 69.8 | 70.8, 70.3, 70.6 |
| `bright` | sensing orders, % | 99.9, 99.9, 100 | 99.9, 99.9, 100 |
| `pulse` | orders, % | 99.2, 99.4, 99.6 | 99.5, 99.5, 99.5 |
| all seven | CPU seconds, with the load and the audit | 257, 259, 246 | 273, 288, 272 |

## After the third batch of fixes

The small networks ran for 8 s on the seed 30902, at 3e5b95a4. No run had a violation. The host withheld CPU time in spells, which hit the third pass of 0.4.0 and the second with the fixes.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| all seven | CPU time withheld, s | 26, 5, 92 | 9, 102, 23 |
| | CPU seconds, with the load and the audit | 283, 263, 281 | 291, 305, 290 |
| `rough` | share of capacity | 0.925, 0.944, 0.946 | 0.943, 0.924, 0.946 |
| `uneven` | share of capacity | 0.930, 0.929, 0.935 | 0.937, 0.925, 0.871 |
| `fleeting` | orders, % | 83.2, 91.3, 91.7 | 91.5, 89.3, 91.4 |
| `crowded` | share of capacity | 0.777, 0.790, 0.609 | 0.790, 0.790, 0.793 |
| | modest orders, % | 92.5, 92.2, 70.8 | 93.0, 92.8, 92.8 |
| `tunable` | sets a second on a good link | 69.4, 69.8, 55.3 | 69.2, 54.5, 69.8 |
| | orders on weak links, % | 96.2, 94.2, 65.4 | 80.8, 40.4, 96.2 |
| `bright` | sensing orders, % | 98.9, 98.9, 98.8 | 99.0, 57.2, 97.6 |
| `pulse` | orders, % | 99.6, 99.6, 99.4 | 99.7, 99.6, 99.6 |

The large ones ran for 8 s on the seed 30901, at 2b2cf52e, with no violation. Both sets of runs still had [the pooling of stalls](bugs/stalls-fail-admitted-orders.md), which the fall on `tunable`'s weak links helped to rule out.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| all six | CPU time withheld, s | 12, 31, 36 | 16, 51, 31 |
| `overload` | share of capacity | 0.948, 0.952, 0.949 | 0.950, 0.950, 0.949 |
| `tidewater` | possible stored orders, % | 95.4, 95.3, 95.1 | 95.4, 94.9, 95.1 |
| | kept, % | 99.4, 99.4, 99.5 | 99.5, 99.5, 99.5 |
| | the service's cores | 2.97, 3.54, 3.58 | 3.75, 4.18, 4.23 |
| | memory, GB | 3.63, 3.64, 3.65 | 5.17, 5.18, 5.16 |
| `tidewater-serial` | possible stored orders, % | 99.3, 99.1, 99.2 | 99.3, 99.2, 99.3 |
| | the service's cores | 3.78, 4.24, 4.05 | 4.56, 4.99, 5.10 |
| `storm` | untouched links, against no faults | 1.001, 1.001, 0.999 | 1.007, 1.001, 1.003 |
| `tidewater --load 10` | stored orders a second | 2,285, 2,345, 1,644 | 1,647, 1,575, 1,748 |
| `exchange` | orders, % | 100, 99.4, 100 | 99.9, 81.7, 96.0 |

## At full length

These ran at e2385ff2, without the pooling of stalls, for the lengths in `benchmarks/targets.py`. The seeds were 40101 to 40103, and no run had a violation.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| all eleven | CPU time withheld, s | 67, 84, 26 | 28, 81, 65 |
| `overload --load 2` | share of capacity | 0.984, 0.987, 0.985 | 0.986, 0.988, 0.986 |
| `rough` | share of capacity | 0.949, 0.951, 0.946 | 0.953, 0.952, 0.944 |
| `uneven` | share of capacity | 0.933, 0.931, 0.936 | 0.938, 0.934, 0.932 |
| `fleeting` | orders, % | 91.4, 90.5, 89.5 | 91.8, 91.3, 88.6 |
| `crowded` | share of capacity | 0.795, 0.797, 0.795 | 0.798, 0.796, 0.793 |
| `bright` | sensing orders, % | 99.93, 99.97, 99.99 | 100, 99.99, 100 |
| `pulse` | orders, % | 99.0, 99.4, 99.4 | 99.7, 99.6, 99.7 |
| `exchange --load 3` | stored orders a second | 3,102, 3,414, 3,496 | 2,954, 2,923, 2,295 |
| `tidewater --load 20` | stored orders a second | 2,047, 1,788, 2,290 | 1,748, 1,813, 1,552 |
| `tidewater --load 40` | stored orders a second | 1,206, 1,416, 1,542 | 1,534, 1,132, 1,330 |
| `tidewater --scale 2.5 --load 4` | stored orders a second | 2,084, 2,181, 2,177 | 1,793, 1,454, 1,733 |

These ran at 36026f99 on the seeds 40201 to 40203, also with no violation.

| Scenario | Figure | 0.4.0 | With the fixes |
|---|---|---|---|
| all five | CPU time withheld, s | 6, 17, 30 | 16, 5, 68 |
| `overload` | share of capacity | 0.962, 0.963, 0.962 | 0.961, 0.961, 0.964 |
| | kept, % | 98.9, 98.7, 98.7 | 98.9, 98.7, 98.7 |
| `tunable` | sets a second on a good link | 69.9, 70.2, 69.9 | 70.4, 70.1, 70.3 |
| `tidewater` | possible stored orders, % | 97.3, 97.2, 96.5 | 97.0, 96.9, 96.3 |
| | the service's cores | 3.30, 2.99, 3.01 | 3.85, 3.78, 3.38 |
| | memory, GB | 3.62, 3.66, 3.63 | 5.22, 5.23, 5.23 |
| | hand-over p50, ms | 0.56, 0.53, 0.52 | 0.57, 0.57, 0.53 |
| | hand-over p99, ms | 4.4, 1.9, 2.3 | 3.0, 2.5, 2.5 |
| `storm` | slowest recovery, ms | 109, 97, 98 | 116, 98, 98 |
| `tidewater --load 10` | stored orders a second | 2,594, 2,277, 1,892 | 1,767, 2,060, 909 |

## What follows

Goodput is unchanged wherever CPU time is not the limit. An order costs about a fifth more CPU, mostly because
[each verdict is synced at once, by the log's one writer](one-writer.md). A full machine served about a fifth fewer orders after the first batch, and a quarter fewer after the third. The half that we saw after the second came with a much noisier host.
[Groups](choosing-a-round.md) lose up to ten points of success where their sets are hard to gather.
