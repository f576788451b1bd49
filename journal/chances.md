# Computing an order's chance

The chance has to be true for any hardware and any mix of orders, cost about 100 µs in pure Python,
and need no warm-up: in the metro, most links see each shape of order only a few times a minute.
Times here are CPU time on a shared, busy machine.

## The options

I built one and rejected three on estimates, which are not measurements.

| Option | Why not, or how it went |
|---|---|
| Simulate the queue at each admission | A 5% risk to within a tenth needs 2,000 runs, tens of milliseconds. |
| A sampled table for each shape, convolved on a time grid | Milliseconds for the first order of each shape on each link, and again whenever the hand-over time moves the usable life. One grid cannot span 5 ms and 3 hours. |
| A Markov chain stepped through time | Cost grows with the square of the set's size. |
| **Three cumulants, read as a shifted gamma** | No scale, no table, no randomness. Exact for a Poisson count and for a rare event, which are the two extremes. |

## A set held together

For one lifetime only the halves that are stored now can expire, and each expiry adds one stage to
the runs that are still waiting. That is a short recursion on conditional moments. After one
lifetime the set completes at a steady rate, taken from a birth-death chain.

I expected that chain to need a correction of 20 to 60%, because real lifetimes are fixed and not
exponential. Against simulation on 388 random links it was 6% off on average:

| Correction | Error left, sd | Worst |
|---|---|---|
| One constant | 5.7% | 25% |
| **Two terms** | 3.1% | 17% |
| Three terms | 2.4% | 13% |
| Four terms | 1.9% | 11% |

The third term grows without bound on fast links, so I kept two. On 92 fresh links
(`benchmarks/planner/steady_wait.py`) the error is 3.0%, and 11.5% at worst.

Risk of the last order in a queue of sensing orders, against 40,000 simulated runs:

| Qubits, life | Halves stored | Deadlines, ms | Computed | Simulated |
|---|---|---|---|---|
| 20, 77 ms | 0 | 165, 166 | 0.0436 | 0.0424 |
| 20, 77 ms | 5 | 100, 170, 192 | 0.0477 | 0.0424 |
| 20, 77 ms | 6, old | 40, 120, 192 | 0.0209 | 0.0209 |
| 20, 57 ms | 4 | 170, 192 | 0.0522 | 0.0581 |
| 20, 47 ms | 0 | 192 | 0.0283 | 0.0285 |
| 16, 87 ms | 5 | 150, 192 | 0.0672 | 0.0773 |

## Orders ahead may fail

One that fails stops at its deadline, and a like order inherits its halves. Ignoring that is safe
but refuses too much: at 1.5× load, 0.928 of capacity with 99.0% kept, against 0.935 with 98.7%.

## Later arrivals

A chance of 0.999 is false if urgent orders may later push it down to the confidence of 0.95. So an
order states its chance net of what it will give up. My first version let the risk allowance follow
whatever urgent orders had wanted, for every order. One flow was then told to expect 446 failures
in 1,050 and had 1. It is now capped at 0.02, and only for orders with later deadlines.

## What random hardware found

The reference scenarios were calibrated at the first try, which proved little.
`benchmarks/planner/calibration.py` draws hardware, shapes, holds and loads, and lists the flows
whose failures are furthest above their stated risks. Its worst started at 10 standard deviations.

| Symptom | Cause |
|---|---|
| 38 of 58 large sets failed, 1 expected | An order that went ahead was charged its own link time, but it also took the set's halves and held qubits. It is now charged the delay that it causes. |
| 53 of 275, 4 expected | "Before stored pairs" is one rank in the hardware, so a measured order between two stored ones passed the first. |
| 43 of 503, 11 expected | Short measured orders shared by pace while the forecast took them in turn. |
| 36 of 919, 2 expected | Stored halves given to a one-by-one order were not counted as held afterwards. |
| 62 of 575, 13 expected | An expired half keeps its qubit until the drop arrives, which matters when the set needs 18 of 20. |
| 61 of 345, 2 expected | The head was credited with unreported time, but holds were counted from now. |
| 75 of 242, 3 expected | Unreported warm halves filled the memory under a measured order. |
| 15 of 179, 2 expected | A turn granted to measured orders went on after a new stored order had been admitted without it. |

The worst of 1,186 flows is now 2.9 standard deviations, about what chance gives. For low
confidences the errors are on the safe side and large (0.59 stated, 0.66 to 0.76 achieved).

## What the whole system found

- A quantile search never returned for a duration with no spread, and froze whole nodes. The link
  model had not met one. Every loop is now bounded, and `tests/planner/test_extremes.py` feeds all
  policies extreme hardware, terms and views. It found a division by zero at once.
- When hand-overs grew slower than a pair's life, admitted orders waited for a safe half until
  their deadlines. A half in the first third of its life is now always committed.
- With 4 ms of life over 60 km, the virtual cluster failed 19 of 192 orders where 1.6 were expected.
  The hardware stopped at a full set, and its halves expired faster than a new plan could replace
  them. Such links now store without pause.
- A stall made good links answer `hopeless`. That is now judged at the link's best delays.
- Late hand-overs on short-lived memories were several times commoner than stated. Their tail is a
  guess (a third power), so real misses now raise it, by at most 8 times. On a machine with no
  idle core the stated chances can still be too high.

## Misses that nobody counted

Five runs of `checks/independent` side by side failed 179 orders on its link with 6 ms of life, where
the chances allowed for 82. Its applications got their pairs after 4 ms at the median and 7 ms at p90,
much of it in their own processes, which the lead cannot time.

I first blamed the cap of 8 on what misses could do, and gave each flow an estimate of its own with a
prior that shrinks as misses repeat (5bffbc2). In the link model, with 2 ms of unseen delay, failures
beyond the stated risks fell from 235 to 27 in 400 s. Real processes hardly moved: 153 against 87. The
model told the policy of every miss, but the lead counted one only in an order that was unsealed and
had no verdict, which leaves out every set and every single pair. With that fixed (b117915), the same
seeds failed 63 where 92 were allowed for.

| Memory of a flow's misses | Failures beyond the stated risks, 2 ms unseen, 400 s |
|---|---|
| None: the link's alone, for 10 s | 235 to 245 |
| 60 s | 23 to 26 |
| **120 s** | 13 to 16 |

What is left is the cost of learning from failures: a refused flow gives no evidence, so it is tried
again. A longer memory would punish one bad spell for longer: this one already costs `patchwork` 0.004
of its orders, on links where misses are rare but real. Timing the applications' acknowledgements
would need no failures at all, but adds work to every hand-over, and I have not tried it.

## A set that fills the memory

One flow in the calibration table was 4.9 standard deviations out: 18 of 20 qubits, with 5 emitters.
Prompt heralds cured it, so I suspected the batching, and then the early drop. A trace showed that no
timer was set for the oldest half, because the test for a crowded memory left out the halves that the
set still lacked. Dead halves kept their qubits until the next report. That flow went from 76 failures
in 536 orders, with 18 expected, to 16 in 596.
