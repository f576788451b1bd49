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

## What was left at 47e5e606

- The plan expected 0.65 from a lean turn, and 0.8 from flat handlers. They gave [about 0.95](lean-turn.md) and [nothing measurable](fewer-wake-ups.md).
  The gains came from fewer syncs and wake-ups, and from [the layout of memory](compact-heap.md).
- A set still takes 20 turns and 23 datagrams, where the promises need about 14 and 11.
- At ten times the load the nodes take 16 cores for 1,770 stored orders a second, or 9 ms each. At the plain load an order takes them about 5.5 ms. About nine cores stay idle.
- Key orders have gained least, and the slowest hand-overs beside them have become slower.
- `exchange` fulfilled 99.9% in four runs. It fulfilled 75% and 8% in two batches of runs during which the host withheld 200 to 300 s of CPU time. That the host caused this is inferred, as the wait was recorded only for each whole batch.

## Every run of the later measurement

These runs came before [those of the release](figures-of-0.4.0.md), and had the same lengths. Each length was fixed beforehand, and no result was dropped. The three commits have the same `src/`.
Each had a fresh virtual machine of 32 cores, and Debian's CPython 3.11.2. "Withheld" is the steal time of `/proc/stat` over a whole replay, with its start and its audit.

| Run | Figure | Kept, % | Withheld, s |
|---|---|---|---|
| **a7eb5d2c, seeds 73101 to 73103** | | | |
| `pulse`, % | 32.6, 92.2, 99.2 | 56.0, 93.6, 99.5 | 91, 7, 0 |
| `exchange`, % | 6.4, 99.94, 99.88 | 77.7, 99.94, 99.88 | 305, 0, 0 |
| `bright`, % of sensing orders | 97.9, 98.6, 97.1 | 99.97, 99.95, 99.97 | 0, 0, 0 |
| `exchange-x3`, a second | 318, 3,288, 3,202 | 88.0, 99.7, 99.6 | 213, 3, 3 |
| `tunable`, sets a second | 65.5, 70.3, 70.0 | 99.7, 99.8, 99.7 | 14, 0, 0 |
| `rough` | 0.956, 0.950, 0.957 | 99.1, 98.5, 98.7 | 0, 0, 0 |
| `storm`, ms | 165, 25, 0 | | 38, 0, 0 |
| **010bdfdd, seeds 73201 to 73203** | | | |
| `overload` | 0.7102, 0.9599, 0.9638 | 94.9, 98.8, 98.8 | 163, 7, 0 |
| `overload-x2` | 0.4642, 0.9865, 0.9860 | 90.3, 98.3, 98.4 | 260, 2, 0 |
| `uneven` | 0.773, 0.941, 0.936 | 96.8, 98.8, 98.8 | 73, 1, 0 |
| `crowded` | 0.777, 0.799, 0.797 | 99.3, 99.6, 99.6 | 49, 0, 0 |
| `fleeting`, % | 80.7, 92.0, 90.0 | 97.5, 99.1, 98.9 | 3, 0, 0 |
| **246d3a38, seeds 73401 to 73403** | | | |
| `tidewater`, % | 96.96, 98.2, 97.9 | 99.5, 99.7, 99.6 | 0, 0, 0 |
| `tidewater-x10`, a second | 1,839, 2,525, 2,510 | 99.6, 99.3, 99.3 | 31, 0, 2 |
| **246d3a38, seeds from 73404** | | | |
| `tidewater-serial`, % | 99.4, 99.6 | 99.99, 99.98 | 0, 0 |
| `tidewater-x20`, a second | 2,216, 1,628, 2,270 | 99.6, 99.6, 99.5 | 3, 18, 0 |
| `tidewater-x40`, a second | 1,367 | 99.6 | 10 |

| In turn, on the same seeds | 8817f4e | 246d3a38 |
|---|---|---|
| `tidewater`, the service's cores | 4.46, 4.53, 3.91 | 3.07, 3.19, 3.05 |
| The applications' cores | 0.90, 0.94, 0.82 | 0.50, 0.53, 0.51 |
| Hand-over p50, ms | 0.94, 1.00, 0.87 | 0.51, 0.56, 0.54 |
| Hand-over p99, ms | 3.96, 3.28, 2.96 | 2.95, 2.12, 2.12 |
| Memory, GB | 4.44, 4.47, 4.49 | 5.47, 5.45, 5.45 |
| Possible stored orders, % | 95.8, 96.8, 96.9 | 96.96, 98.2, 97.9 |
| `tidewater-serial`, cores | 4.50, 4.62 | 3.45, 3.81 |
| Its key orders on pace, % | 97.9, 98.8 | 99.9, 99.9 |
| Its hand-over p99, ms | 2.57, 2.63 | 1.93, 2.13 |
| `tidewater-x10`, seed 73403: orders a second; p99, ms | 1,105; 13.4 | 2,510; 9.2 |

- **Two spoiled runs failed the audit** with `late_outcome`, both on seed 73201. In `overload` one `failed` came 1.2 ms after its deadline, and in `overload-x2` two came 7.7 and 36.6 ms after theirs.
  The host was withholding 4 to 6 cores. The histories were not kept, so it is only a guess that this was the cause.
- **Withheld time costs far more than its share.** With about nine of 32 cores withheld, `exchange` refused most orders for `cpu`, and failed 22% of the rest.
- **A set takes more bytecodes than the manual last gave**: 36,400 against 34,500.
- **A first batch of the metro's runs gave no figures**, because our script read a field that the reports of 8817f4e lack. That left time for fewer seeds of three runs.
