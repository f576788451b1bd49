# What cheaper orders have gained so far

The aim was 0.4 of the CPU of 8817f4e. These runs took turns on one machine of 32 cores, with the same interpreter for both versions, and a new seed for each pair.

| `tidewater`, 8 s | 8817f4e | de502b5f | 8817f4e | 47e5e606 |
|---|---|---|---|---|
| The service's cores | 4.57, 3.61, 4.51 | 3.30, 3.19, 3.24 | 4.53, 5.04, 4.59 | 3.59, 3.39, 2.87 |
| The applications' cores | 0.91, 0.68, 0.96 | 0.76, 0.67, 0.75 | 0.93, 0.98, 0.93 | 0.84, 0.76, 0.66 |
| Memory, GB | 4.5 | 5.5 | 4.5 | 5.5 |
| `tidewater-serial`, cores | 6.35, 4.69, 5.33 | 4.66, 4.75, 4.29 | | |
| `tidewater-serial`, hand-over p99, ms | 14.4, 2.7, 3.2 | 7.5, 6.1, 5.3 | | |

## A comparison that misled

Side by side on four shared cores, the new code seemed to need 0.45 to 0.72 of the CPU for each fulfilled order. But 8817f4e refuses many orders on busy cores,
which inflates its cost for each one that it fulfils. Compare with it only where neither version refuses for `cpu`.

## What is left

- The plan expected 0.65 from a lean turn, and 0.8 from flat handlers. They gave [about 0.95](lean-turn.md) and [nothing measurable](fewer-wake-ups.md).
  The gains came from fewer syncs and wake-ups, and from [the layout of memory](compact-heap.md).
- A set still takes 20 turns and 23 datagrams, where the promises need about 14 and 11.
- At ten times the load the nodes take 16 cores for 1,770 stored orders a second, or 9 ms each. At the plain load an order takes them about 5.5 ms. About nine cores stay idle.
- Key orders have gained least, and the slowest hand-overs beside them have become slower.
- `exchange` fulfilled 99.9% in four runs. It fulfilled 75% and 8% in two batches of runs during which the host withheld 200 to 300 s of CPU time. That the host caused this is inferred, as the wait was recorded only for each whole batch.
