# What the fixes of 0.3.0 cost together

Each bug's file has its own cost. [performance.md](../docs/performance.md#this-release-beside-020) has the ranges of these runs, at b34a283.
They were in turn on a 32-core machine that ran nothing else, and all twelve were audited with no violation.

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

Part of the rise goes to [remembering each outcome](bug-late-receiver-unconfirmed.md) until its receiver is known to have heard it.
