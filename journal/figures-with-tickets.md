# What tickets, the flat path and one pace gained together

**The waits are more than halved, and stalled disks no longer cost orders. The CPU time fell by only a tenth, and an overloaded metro serves no more than 0.5.0 did.**
Each design's own page has its gain by itself: [tickets and the flat path](flat-path.md), [delays](delay-and-jitter.md), [a node's process](host-cost.md), [the pace](one-pace.md), [measured orders](brief-streams.md), [applications](applications-cost.md) and [recovery](quick-recovery.md).

All runs are of `benchmarks.targets`, on virtual machines of 32 cores that ran nothing else. Their hosts sometimes withheld much CPU time, and the last section has those runs. Every audit above that section was clean.

## Beside 0.5.0

These ran alternately, on three seeds, with folders in memory. The host spoilt the whole first pair, and 0.5.0's first two runs of the second. So the table has two runs of the new code (3dd8e45e), and one or two of 0.5.0.

| Run | Figure | 0.5.0 | Now | Target |
|---|---|---|---|---|
| `town`, 30 s | `prompt`'s wait at p50, ms | 16.9 | 6.0, 5.9 | half: met |
| | the same at p99 | 31.3 | 11.7, 11.9 | half: met |
| | orders of every kind | 99.88% or more | all | 99.9%: met |
| `tidewater`, 8 s | the service's cores | 3.50 | 3.02, 3.25 | **0.6 of it** |
| | the applications' cores | 0.56 | 0.52, 0.56 | **0.7 of it** |
| | memory, MB | 5,170 | 5,390, 5,380 | **no more** |
| | the recorders' share of the cores | | 2.6%, 2.4% | 3%: met |
| `tidewater --load 10`, 8 s | stored orders a second | 2,799, 2,815 | 2,656, 2,441 | **3,400** |
| | kept | 99.4%, 99.6% | 99.1%, 99.6% | **99.3%** |
| `swarm`, 6 s | orders a second | 3,233, 3,033 | 3,882, 3,532 | **twice** |

Two earlier pairs gave the metro 0.89 and 1.01 of the cores of 0.5.0. Single pairs on a draft of the pace gave 0.95 at `--load 20`, 1.6 on `swarm` and 1.05 on `exchange --load 3`. We did not run `--load 40` on 32 cores.

## The other targets

Each is one run of full length at 8aad766c, unless the row says otherwise. No share is pooled over three seeds yet. **Bold** misses its target.

| Run | Measured |
|---|---|
| `field` | 99.99% of `prompt` orders, and at least 99.96% of each other kind; p99 17.8 ms |
| `quick` | **94.5%**, 99.75%, all and all, with 99.8% kept. An earlier run of 16 s gave 98.6% at 9 ms. |
| `rolling`, at 45e1981a | 97.99%, where 0.5.0 had 96.67%; the lost host's links were back after **1.22 s** |
| `overload`, two runs at 3dd8e45e | 0.972 and 0.969, with 98.8% kept |
| `overload` with `sync8+delay2.5+loss5`, `stall200`, `sync40` | 0.933 with **98.4%** kept; 0.964; 0.962 with 98.8% kept |
| `crowded` with `sync40` | 95% of the modest orders |
| `fleeting`, virtual, with `delay1` and `delay2.5` | **0.839**; **0.338** with **96.7%** kept |
| `overload --load 2`, `rough`, `uneven`, `fleeting`, `crowded` | 0.986, 0.955, 0.932, 89.6% and 0.802 |
| `pulse`, `bright`, `exchange`, `tunable`, `tidewater-serial`, `storm` | Each met all its floors. |

## What we guessed wrongly

- **We expected the separate gains to multiply to 0.6.** The prototype of the flat path had 13 wake-ups an order, and ours still has 20. Flat code alone gained 2%, so the next design must remove wake-ups and shorten the admission.
- **We expected cheaper orders to raise a full machine's goodput.** They did on `swarm`, but not on the metro, whose 500 to 1,000 key orders make most of its pairs. Their cost is unchanged, and about six of the 32 cores stay idle. Neither is yet proved to be the cause.
- **Short runs understate tickets.** A lane's first order has none, which was a quarter of the metro's orders in 25 s.
- **Figures from eight shared cores did not carry over.** The pace gained 1.2 to 1.5 times there, and nothing on 32.

## Runs from which the host withheld CPU time

| Run | CPU seconds withheld | Result |
|---|---|---|
| `town` and `field`, one after the other | 229 in 143 s | `town` fulfilled 99.77% of `prompt` orders, with a p99 of 28 ms. The `field` above is the other run. |
| `overload`, with two others | 39 in 100 s | 0.889, with 98.0% kept |
| The first pair above | 878 and 574 | 0.5.0 fulfilled 4% of `town`'s `prompt` orders. The new code's runs passed their time limit, and left no figures. |
| Nine runs of `tidewater --load 10`, to compare four CPUs for a node with all of them | about 9 cores throughout | 0.5.0 served 12 to 76 stored orders a second. The new code served 18 to 186 on four CPUs, and 64 to 213 on all. Two of its six runs **failed the audit** with `late_outcome`. The likely cause is [a false alarm](bugs/thawed-applications-held-late.md#many-short-freezes). |

The last comparison says nothing of a sound machine, and should be repeated.
