# Where the time goes

**The waits are within 1.2 to 1.9 times their limit. The CPU time is about five times its limit, and a full machine leaves a fifth of its CPUs idle while its nodes queue for one.**

`python -m benchmarks.where OUT` makes these tables from a replay's output. The phases come from the applications' own records, and the CPUs' times from the kernel.
`perf` divided the busy time, from two seconds in the middle of each run. These are single runs of 55c7cffb with seed 7301, on one virtual machine of 32 cores, with folders in memory. Every audit was clean.

## How long it took, and the limit

| Run | Measured | Limit | Ratio | How the limit was counted |
|---|---|---|---|---|
| `town`, `prompt`'s wait at p50 and p99 | 5.5 and 10.8 ms | 4.2 and 9.2 | 1.3, 1.2 | The same orders with `--virtual --ideal`, which has the same photons, delays and disks, and hardly any CPU time. |
| `tidewater`, a set's wait | 19.4 and 174 ms | 17.0 and 160 | 1.1, 1.1 | the same |
| `tidewater`, a single pair's wait | 4.0 and 73 ms | 2.1 and 70 | 1.9, 1.0 | the same |
| `tidewater --load 10`, orders a second | 2,786 | 3,938 | 1.4 | the same, so this is what the links allow |
| `swarm`, orders a second | 2,766 | 6,000 | 2.2 | all that are offered |
| `tidewater`, the service's CPU time for an order | 8.5 ms | 1.7 | **5** | An order needs 13 wake-ups, and one that only notes a message [costs 133 µs](flat-path.md). |

The 13 are the order, the herald, the receiver's word, the verdict and the release at one node; the lead's word, the herald, the acknowledgement, the verdict and the release at the other; and two arms and a timer at the station.
That limit leaves out the admission, key streams and idle nodes, so no design would reach it.

## The phases of an order

Each cell has milliseconds at p50, p90 and p99, for fulfilled orders.

| Run and kind | Application late | Until the answer | Until the last pair | Until the outcome | Whole wait |
|---|---|---|---|---|---|
| `town`, `prompt` | 0.1, 0.2, 0.7 | 3.0, 3.7, 4.5 | 1.1, 2.2, 4.5 | 1.2, 1.6, 2.2 | 5.5, 7.4, 10.8 |
| its limit | 0 | 2.0, 2.7, 2.9 | 1.0, 2.2, 4.3 | 1.1, 1.4, 1.6 | 4.2, 6.1, 9.2 |
| `tidewater`, `sense` | 0.1, 0.3, 2.4 | 2.0, 2.8, 46 | 17, 81, 162 | 0.6, 1.1, 3.2 | 19, 88, 174 |
| its limit | 0 | 0.7, 0.9, 74 | 16, 82, 151 | 0.4, 0.6, 0.6 | 17, 86, 160 |
| `--load 10`, `sense` | 0.1, 1.0, 3.5 | 7.1, 41, 72 | 52, 93, 155 | 1.7, 7.5, 23 | 70, 120, 174 |
| its limit | 0 | 0.8, 45, 88 | 58, 108, 165 | 0.5, 0.6, 0.7 | 71, 127, 176 |
| `swarm`, `set` | 0.2, 1.3, 4.6 | 5.3, 12, 29 | 1.4, 4.2, 9.8 | 1.9, 7.2, 18 | 10, 21, 42 |
| `exchange --load 3`, `sense` | 0.2, 1.7, 4.4 | 31, 118, 144 | 11, 41, 73 | 5.1, 15, 39 | 62, 140, 175 |

**Why the last were last.** The slowest 1% of `town`'s `prompt` orders took 14.1 ms, of which 8.0 went before the answer, where the limit has 6.3. Orders with no ticket wait for a disk there, and others for their link's turn.
The metro's slowest 1% spent 173 of 185 ms waiting for photons. Those of `swarm` spent 53 of 58 ms before the answer or after the last pair, where an order only needs CPUs.

## What the machine did

| | `town` | `tidewater` | `--load 10` | `--load 40` | `swarm` | `exchange --load 3` |
|---|---|---|---|---|---|---|
| Orders a second | 793 | 469 | 2,786 | 2,380 | 2,766 | 4,284 |
| Refused for `cpu` | 0 | 0 | 34% | 90% | 49% | 29% |
| Heralds a second | 24,000 | 10,000 | 74,000 | 127,000 | 39,000 | 31,000 |
| CPUs idle | 79% | 83% | **21%** | **19%** | **22%** | **22%** |
| Withheld by the host | 0.7% | 1.0% | 0.5% | 1.1% | 11% | 0.6% |
| Nodes running, cores | 4.7 | 3.1 | 16.4 | 16.6 | 14.8 | 17.4 |
| Nodes queued for a CPU, cores | 0.06 | 0.01 | **41** | **43** | **28** | **26** |
| Nodes' runs for each order, and µs each | 30, 203 | 20, 336 | 21, 277 | 23, 309 | 18, 290 | 11, 372 |
| Stations, cores | 0.9 | 0.7 | 3.1 | 3.2 | 3.0 | 2.8 |
| Applications and the supervisor, cores | 0.8 | 0.6 | 3.6 | 4.2 | 3.3 | 3.8 |
| Log writers and recorders, cores | 0.3 | 0.2 | 1.0 | 1.1 | 0.9 | 1.0 |
| Of the busy time: the interpreter | 66% | 67% | 68% | 67% | 58% | 64% |
| codecs, the cipher and other C | 12% | 11% | 12% | 13% | 17% | 16% |
| sending and receiving | 13% | 11% | 10% | 9% | 14% | 12% |
| sleeping and waking | 6% | 5% | 5% | 5% | 8% | 5% |
| files | 2% | 2% | 2% | 1% | 1% | 1% |

An earlier run of `town`, from which the host withheld 18.5% of the CPU time, fulfilled 96.4% of its stored orders, and `prompt` waited 9.0 and 47 ms.

## What follows

1. **A full machine waits as well as works.** Forty nodes stand in the run queues while six CPUs idle, and that lateness is what makes it shed. So change how processes get CPUs first.
2. **The rest is too much to do,** and two thirds of it is the interpreter. Give each order fewer wake-ups and less code: the admission, the heralds and the steps after the last pair.
3. **The answer is the one phase that is well above its limit on a calm machine,** at 2.0 ms against 0.7. That is the admission again.
4. Disks and the tail of the waits are not worth work now.

## After that work

These are single runs of the code of 7e969d96, with the same seed, on another machine of the same kind. [The country](country.md) has a table of its own.

| | `tidewater` | `--load 10` |
|---|---|---|
| Orders a second | 471 | 2,209, against a limit of 3,938 |
| The service's CPU time for an order | 6.2 ms, or 3.6 times the limit | 8.8 ms |
| A stored order's wait at p50, p90 and p99, ms | 16, 80, 149 | 42, 103, 313 |
| CPUs in user code, in the kernel, idle and withheld | 8%, 3%, 89%, 0% | 51%, 17%, 22%, **11%** |
| Nodes running and queued, cores | 2.3 and 0.5 | 15.4 and 35 |
| Nodes' runs for each order | 21 | 23 |

This machine was quicker, so [the alternating runs](figures-with-windows.md) are the fair comparison. The shape has not changed.

- **The first conclusion above was wrong.** The idle CPUs appear to share cores with the busy ones, and are [worth a sixth at most](idle-cpus.md).
- **What stands in the way is the number of wake-ups and messages.** They are [a third of a node's time](node-cost.md) before any of its Python, and no line of that Python takes over 0.7%.

## Fewer wake-ups are not enough

These are single runs of 5ab01d3d, of 6 s, on a third such machine. The last column has [quiet syncs](quiet-syncs.md), and the same seed as the one before it.

| | `exchange --load 3` | `swarm` | `swarm`, with quiet syncs |
|---|---|---|---|
| Orders a second, and kept | 4,357; 99.94% | 4,084; 100% | 4,281; 100% |
| Stored orders refused for `cpu` | 27% | 29% | 26% |
| A set's wait at p50, p90 and p99, ms | 28, 90, 153 | 11, 36, 105 | 10, 26, 101 |
| CPUs in user code, in the kernel, idle and withheld | 60%, 18%, 20%, 1% | 60%, 20%, 18%, 0% | 63%, 19%, 16%, 0% |
| Nodes running and queued, cores | 17.5 and 26 | 17.7 and 33 | 18.0 and 35 |
| Nodes' runs for each order, and µs each | 11.9, 337 | 18.8, 230 | 17.0, 248 |
| Stations, cores | 2.7 | 3.2 | 3.3 |
| Applications and the supervisor, cores | 3.9 | 3.7 | 3.8 |
| Log writers and recorders, cores | 1.2 | 1.4 | 1.4 |

`tidewater --load 10` fulfilled 2,948 orders a second there, or 650 while the host withheld 36% of the CPU time.

**The last conclusion above was half wrong.** A tenth fewer runs made each run 8% longer. To move a step into another turn saves next to nothing, so an order needs fewer steps, or steps that are not cold Python.

## On a real disk, before the work on its syncs

`tidewater --load 10` ran for 8 s with seed 4711 on 32 cores, three times for 0.6.0 and for the code with its fixes (bc539345), in turn. The links allow 3,938 orders a second, as counted above. No audit found a violation.

| | 0.6.0 | With the fixes |
|---|---|---|
| Orders a second | 1,884; 2,215; 2,272 | 2,055; 2,341; 2,222 |
| The limit, over the median | 1.8 | 1.8 |
| Kept, % | 98.92; 97.94; 98.26 | 99.31; 99.22; 99.30 |
| Failed, and stated | 165, 134; 372, 299; 322, 253 | 114, 132; 147, 190; 126, 149 |
| Withheld by the host, % | 7.1; 1.9; 3.4 | 4.0; 0.7; 1.9 |

So the [loss of a fifth](cost-of-the-fixes-to-0.6.0.md#the-full-machine-again) that we had put down to the fixes does not show at this load on a quiet host. The rest is of the last run of each, and leaves out the orders of the first second.

| | 0.6.0 | With the fixes |
|---|---|---|
| A set's whole wait at p50, p90 and p99, ms | 66, 125, 176 | 63, 117, 173 |
| Of that: until the answer | 5.4, 20, 60 | 4.0, 13, 48 |
| until the last pair | 54, 105, 163 | 54, 107, 164 |
| until the outcome | 1.7, 7.9, 28 | 1.3, 4.6, 14 |
| Refused for `cpu`, % | 49 | 53 |
| CPUs in user code, in the kernel, waiting for the disk and idle, % | 53, 19, 3.5, 20 | 50, 18, 2.7, 25 |
| Nodes running and queued, cores | 15.2 and 37 | 14.0 and 23 |
| Their runs for an order, and µs each | 23.8, 280 | 23.6, 266 |
| Their writers running and queued, cores | 1.1 and 4.2 | 1.2 and 3.5 |
| Stations, applications and recorders, cores | 3.0, 3.5, 0.7 | 2.8, 3.4, 0.8 |

The slowest 1% of the sets spent 171 of their 181 ms waiting for photons, so the tail is not the machine's. The machine both works and waits: over twenty nodes queue while a quarter of the CPUs idle.
