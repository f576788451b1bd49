# Beside other busy programs, a large machine's nodes fulfilled almost nothing

**Found by.** It was left over from [an earlier fix](starved-node-blames-others.md).

**How it showed.** On eight cores with a busy loop on each, `tidewater --scale 0.125 --load 5` fulfilled 5% of its orders, and a quarter of the admitted ones failed.

**Cause.** On eight cores or more the nodes had a niceness of 15, which is a thirtieth of a plain program's weight.

**Fix.** They have 7, as on a small machine. That [once made the applications late](../cpu-affinity.md) on 32 cores, but it did not in these runs.

These are three alternating runs each, with the network's folder in memory. In the first two rows, the runs at 7 also [allow for stalls](stalls-fail-admitted-orders.md).

| | Niceness 15 | Niceness 7 |
|---|---|---|
| Beside the busy loops: fulfilled, of 2,451 | 108, 117, 124 | 1,778, 1,728, 1,672 |
| Failed and stated, in all three | 110 and 3 | 99 and 60 |
| `tidewater --load 20` on 32 cores: stored orders a second | 1,780, 1,126, 2,250 | 2,045, 1,763, 2,246 |
| Kept, % | 99.3, 99.5, 99.6 | 99.8, 99.8, 99.7 |
| Applications late, p99 in ms | 4, 6, 31 | 4, 8, 10 |
| Time that the host withheld, s | 3, 28, 1 | 7, 9, 1 |

**What failed.** In single runs, full priority served 323 orders in place of 163 beside a busy loop on one core. But on four full cores the applications then ran 22 to 39 ms late
at the 99th percentile, against 2 to 3 ms, and a late application learns its outcomes late.

**Left.** On four quiet cores, load 40 fulfils 0.76 to 0.99 of what load 20 does. A hub whose host withholds several cores was not tried again.

**Test.** `test_a_large_machines_nodes_give_way_no_more_than_a_small_ones` in tests/runtime/test_busy_hub.py.
