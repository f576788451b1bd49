# What the fixes of 0.3.0 cost together

Each bug's file has its own cost. The first runs, with the seed 7101,
were in turn on a 32-core machine that ran nothing else, and all twelve were audited with no violation.

| Run | `overload`: fulfilled | cores | `tidewater`: fulfilled | cores | one-sided pairs | Waits for the host's CPUs, s |
|---|---|---|---|---|---|---|
| 0.2.0 | 5,831 | 1.82 | 9,315 | 3.81 | 26 | 0.9 |
| b34a283 | 5,797 | 2.37 | 9,282 | 4.49 | 9 | 1.4 |
| 0.2.0 | 5,833 | 1.93 | 9,300 | 3.91 | 11 | 15 |
| b34a283 | 5,762 | 2.63 | 9,161 | 5.12 | 55 | 15 |
| 0.2.0 | 5,808 | 2.19 | 9,017 | 4.16 | 87 | 39 |
| b34a283 | 5,769 | 2.49 | 9,240 | 4.89 | 19 | 7.6 |

By the medians, about 1% fewer orders are fulfilled, for 29% more CPU in `overload` and 25% more in `tidewater`. The likely main
part is that a verdict is now synced at both ends before it is told, which doubles an order's syncs. It was not measured apart.

## The later fixes

Bytecodes of the service for one order, by `benchmarks/order_cost.py` on Python 3.11. Wake-ups and syncs stayed within their budgets.

| Order | Budget before | Measured after | Budget now |
|---|---|---|---|
| a set | 42,500 | 43,870 | 45,500 |
| one by one | 45,100 | 48,062 | 50,000 |
| a single pair | 39,500 | 41,487 | 43,000 |
| measured | 63,000 | 64,469 | 67,000 |
| refused | 4,300 | 4,398 | 4,600 |

Part of the rise goes to [remembering each outcome](bugs/late-receiver-unconfirmed.md) until its receiver is known to have heard it.

All twelve runs with the seed 7201 passed the audit.
With the seed 7202 the host withheld the machine's CPUs from most runs, so only the row of 031aace with a wait of 1 s compares.

| Seed | Run | `overload`: fulfilled | cores | `tidewater`: fulfilled | cores | one-sided pairs | Waits for the host's CPUs, s | Violations |
|---|---|---|---|---|---|---|---|---|
| 7201 | 0.2.0 | 5,835 | 1.87 | 9,448 | 3.81 | 16 | 9.8 | 0 |
| | 2d405c5 | 5,736 | 2.41 | 9,439 | 4.65 | 46 | 0.9 | 0 |
| | 0.2.0 | 5,843 | 1.85 | 9,499 | 3.54 | 0 | 0.9 | 0 |
| | 2d405c5 | 5,714 | 2.34 | 9,440 | 4.76 | 47 | 5.3 | 0 |
| | 0.2.0 | 5,844 | 2.06 | 9,495 | 3.75 | 15 | 14 | 0 |
| | 2d405c5 | 5,698 | 2.54 | 9,418 | 5.08 | 29 | 17 | 0 |
| 7202 | 0.2.0 | 754 | 1.46 | 9,448 | 4.02 | 19 | 384 | 0 |
| | 031aace | 5,666 | 2.57 | 9,348 | 5.13 | 19 | 1.4 | 0 |
| | 0.2.0 | 5,778 | 2.05 | 9,453 | 3.87 | 172 | 53 | 1 in `tidewater` |
| | 031aace | 1,850 | 2.56 | 1,601 | 10.19 | 621 | 908 | 2 in `overload`, 89 in `tidewater` |
| | 0.2.0 | 5,605 | 2.42 | 5,660 | 5.98 | 1,020 | 422 | 1 in `tidewater` |
| | 031aace | 5,603 | 2.70 | 6,359 | 5.54 | 423 | 254 | 0 |

Only the number of violations was kept, not their kinds. The audit of 031aace is stricter, and excuses no refusal for CPU.
Runs on a throttled machine gave [no wrong answer](bugs/thawed-applications-held-late.md), and mostly late outcomes that the audit
should have left undecided.

`tidewater` delivers 2.5 to 4% fewer pairs than 0.2.0, and takes 0.7 GB more. Neither was traced in full.

## At e6f28c7

With the seed 7301, in turn. All twelve runs passed the audit.

| Run | `overload`: fulfilled in 20 s | kept | `tidewater`: fulfilled | one-sided pairs | CPU of both, s | Waits for the host's CPUs, s |
|---|---|---|---|---|---|---|
| 0.2.0 | 5,798 | 98.80% | 9,272 | 22 | 270 | 0.7 |
| e6f28c7 | 5,636 | 98.80% | 9,179 | 22 | 329 | 3.0 |
| 0.2.0 | 5,795 | 98.83% | 9,277 | 18 | 282 | 15 |
| e6f28c7 | 5,660 | 98.63% | 9,236 | 1 | 325 | 1.1 |
| 0.2.0 | 5,800 | 98.96% | 9,307 | 0 | 262 | 1.7 |
| e6f28c7 | 5,666 | 98.70% | 9,244 | 27 | 305 | 0.9 |

## At 622945f

With the seed 7401, in turn. All twelve runs passed the audit.

| Run | `overload`: orders fulfilled | kept | cores | `tidewater`: possible orders fulfilled | kept | cores | one-sided pairs | Waits for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 61.77% | 98.56% | 2.23 | 95.75% | 99.43% | 3.93 | 18 | 1.9 |
| 622945f | 60.30% | 98.77% | 2.54 | 94.43% | 99.27% | 4.93 | 19 | 0.5 |
| 0.2.0 | 62.03% | 98.65% | 2.13 | 95.57% | 99.45% | 3.84 | 35 | 0.9 |
| 622945f | 60.43% | 98.74% | 2.57 | 95.22% | 99.36% | 4.25 | 27 | 0.5 |
| 0.2.0 | 62.15% | 98.75% | 1.98 | 95.57% | 99.46% | 4.11 | 15 | 11 |
| 622945f | 60.71% | 98.67% | 2.52 | 94.35% | 99.23% | 4.96 | 33 | 2.2 |

By the medians, `overload` fulfils 2.6% fewer orders for 19% more CPU, and `tidewater` 1.2% fewer for 25% more.
