# What the record store and the fixes cost

**The question.** The store was allowed 3% of the metro's CPU, and nothing else was to get worse. Runs on a crowded machine had shown the service a fifth dearer, with answers twice as slow at p99.

**Method.** db392d99 (0.5.0) and 2eb9f0ba ran alternately on an otherwise idle virtual machine of 32 cores, with their folders in memory. Each run lasted 8 to 12 s, or 24 s for `rolling`, and its whole length counts, so the shares are below those of long runs.
`tidewater` and `quick` ran three times, and the others once. The host withheld 1 to 34 CPU seconds in each round of three minutes, most in the last. Later changes to the chances of short orders are not in these figures.

| Scenario | Cores, 0.5.0 | Cores now | Of those, recorders | Stored orders fulfilled, 0.5.0 | Now |
|---|---|---|---|---|---|
| `tidewater` | 3.50, 3.42, 3.42 | 3.64, 3.59, 3.59 | 0.115, 0.111, 0.110 | 4,524, 4,491, 4,590 | 4,544, 4,488, 4,589 |
| `quick` | 5.61, 5.71, 5.78 | 5.50, 5.61, 5.52 | 0.08 to 0.09 | 12,462, 12,219, 12,239 | 10,731, 11,318, 10,268 |
| `overload` | 1.78 | 1.89 | 0.03 | 2,928 | 2,914 |
| `rough` | 1.95 | 1.93 | 0.03 | 2,331 | 2,332 |
| `uneven` | 2.21 | 2.13 | 0.04 | 2,897 | 2,882 |
| `fleeting` | 1.90 | 1.80 | 0.03 | 3,120 | 3,096 |
| `crowded` | 2.34 | 2.19 | 0.03 | 2,500 | 2,498 |
| `tunable` | 2.24 | 2.19 | 0.04 | 3,444 | 3,447 |
| `pulse` | 1.01 | 1.18 | 0.03 | 1,124 | 1,124 |
| `bright` | 6.46 | 6.90 | 0.11 | 11,076 | 11,076 |
| `exchange` | 11.71 | 12.98 | 0.27 | 15,972 | 15,972 |
| `storm` | 3.47 | 3.47 | 0.11 | 4,470 | 4,482 |
| `tidewater-serial` | 3.98 | 4.55 | 0.15 | 4,774 | 4,774 |
| `town` | 6.78 | 7.05 | 0.16 | 8,664 | 8,665 |
| `field` | 7.85 | 7.68 | 0.15 | 8,303 | 8,313 |
| `rolling` | 7.95 | 8.86 | 0.34 | 16,436 | 16,425 |
| `swarm` | 19.70 | 23.42 | 0.75 | 15,575 | 19,000 |
| `tidewater --load 10` | 18.76 | 17.74 | 0.56 | 17,655 | 13,442 |

- Every audit of 2eb9f0ba was clean. 0.5.0 failed all three of `quick`, for overstated chances.
- The recorders take 3.1% of the metro's cores. The whole service takes 4 to 5% more than before, and 260 MB more memory. So the fifth was mostly the crowded machine.
- `quick` now serves 16 to 39% of its orders of 9 ms, where 0.5.0 served 56 to 66%. About 110 admitted orders fail in a run, where 370 did.
- The two full machines moved by over a fifth in opposite directions. Each is one run, and the host withheld unlike amounts, so neither shows a gain or a loss. They must be repeated.
- `pulse`, `exchange`, `tidewater-serial` and `rolling` cost 11 to 17% more in their one run. The recorders explain under half of that, and the rest was not traced.
