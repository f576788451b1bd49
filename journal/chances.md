# Computing an order's chance

*This describes the planner, which `policy/` has replaced. Commit c0a837b has that code, and `benchmarks/planner/`.*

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

## Orders that reuse their qubits

24 pairs on 20 qubits, each held for half the deadline, were quoted 0.69 and had 0.996. The duration
was the better of two bounds. A sweep of the empty link (`benchmarks/planner/empty_link.py`) showed that
this was no corner: 272 of 600 one-by-one orders were refused with a true chance of 0.97, and some were
asked for 45% more time.

| Option | How it went |
|---|---|
| Simulate each new shape | Estimated only: 400 runs of 24 pairs take 5 ms, and the noise overstates some. |
| A Gaussian recursion over the pairs | Estimated only: pairs × qubits steps, and simple only for one emitter. |
| Renewal theory's asymptotes | About 20 µs, and good once the rounds have blurred. Where they have not, up to 42% too long. |
| **Those, and counting by a saddle point while rounds are distinct** | 0.3 to 0.7 ms for each new shape. 40 of 600 refused, by 7% at most. |

With an emitter for each qubit this needs no fitted constant. Shared emitters are treated as a stagger
and a common delay, with nine constants fitted on 1,400 other simulated orders. The 96% point is then good
to about 0.2 standard deviations where rounds are distinct, which is as wide as the gap between 0.95 and
0.97. So I moved it to the safe side, and all 40 refusals are there. The worst on the other side has a risk of 0.074.

Only the first three entries of a queue are counted so. With 128 such orders, all different, and changing
delays, the slowest answer took 36 ms against 25 before.

The old slack had hidden an error: a qubit that joins late was charged by its share of the rate, but the
last round waits for all of its lateness. One flow failed 9 of 26 orders with none expected.

On real processes, on a loaded machine, an order of ten rounds failed 4 times in 119 where 0.5 were
expected; two of 2 and 3 rounds failed none in 267. The doubt about a hold now follows the spread of the
link's delays, and a second run failed none of 405, with 2.4 expected.

The seed search then found the same in a queue (seed 12103233): 21 single pairs on 2 qubits, each qubit away
for 20 ms where 14 were forecast, and 6 failures with 0.1 expected. An error in a hold repeats in every round,
so a queue's spread now grows with the number of holds that it waits for, and not with its root.

## What else the empty link showed

| Symptom | Cause |
|---|---|
| A set of 55 on 55 qubits quoted 0.98 with 0.78 true; others 0 with 0.5 true | One gamma cannot hold a quick first try and a rare, very long second. The two are now kept apart while they are the widest term of a sum. |
| 2 of 2 qubits with 4 ms of life quoted 0.91, with 0.99 true | Expired halves were counted in proportion to live ones. Their number hardly depends on that. |
| 3 of 3 qubits with 4.5 ms of life quoted 0.95, with 0.85 true | The early drop threw away halves of a set that lacked one pair. It now has 0.97. |
| 24 one by one quoted 0.24 with about 0.67 true | Only sets were credited with halves under a cut-off timer. Now 0.55. |

## A better shape for the tail (rejected)

Risk computed for the third sensing order of a queue, in 451 states, where 40,000 simulated runs give
0.05 or 0.01. The last columns are `overload` in the link model with 2 ms hand-overs, over 16,000 s.

| Shape | At 0.05 | At 0.01 | Goodput | Kept |
|---|---|---|---|---|
| **Three cumulants** | 0.055 ± 0.005 | 0.0098 | 0.9276 | 98.74% |
| A fourth, by Laguerre's series (9d66403) | 0.052 ± 0.004 | 0.0083 | 0.9285 | 98.69% |
| Every set's two cases kept apart, to first order | 0.038 ± 0.009 | 0.012 | not run | |

The fourth gains 0.001, but orders told 0.0068 then failed at 0.0075. That is a lower threshold and not a
truer chance. The threshold is worth little anyway: a confidence of 0.94 gives 0.003 more, and keeps 98.5%.

I expected slack in the fixed margins. Near the threshold, a stated risk of 0.0425 came true as 0.031 on the
virtual clock and 0.036 in the link model. But on real processes with hand-overs of 1.7 to 2 ms it was 0.041
(1,700 orders, so ± 0.005), and I left the margins. With hand-overs over 3 ms it is about 0.025.

Large risks of queued orders were raised by 0.3 of their excess over 0.05. By kind of order and place in the
queue, 0.1 is enough. What caution is left there is mostly reserves that nobody used, and margins.

`patchwork` did not move: 0.800, 0.734 and 0.845 on three seeds, from 0.799, 0.740 and 0.840, against 0.842,
0.839 and 0.910 with no delay. Pairs that live under 5 ms are 76 to 87% of that gap. On one seed I checked those orders: their quotes on an
idle link are within 0.05 of what they achieve, or both are far below their confidence.

## True chances that fail together

With true chances, the audit still raised an alarm in 3 of 8,800 fault-free bursts. In one, 13 single pairs had 726 ms
on a link of 20 pairs a second, and 3 came. That happens about once in 2,000 tries, but ten independent failures had p = 4e-14.
No schedule saves those orders.

| Option | Verdict |
|---|---|
| State risks high enough to pass | The first order of each queue would claim the risk of the last. That is no truer. Not built. |
| Take the orders of any queue to fail together | 7 failures where 0.04 were allowed for would have p of about 0.001, and that was a real error. Not built. |
| Infer the luck from the times at which qubits were free | A link that the service left idle would pass for unlucky. Not built. |
| **Record what the attempts should have yielded, and allow for one drought** (8281385) | Of 14 alarms on the code of 0308052, the 11 on links of 1,000 pairs a second stay, and 3 go. On the harder draw, 54 of 56 stay. |

A queue can still fail together for another cause, such as a set at its front that takes long to complete. The audit
takes such failures to be independent.

## A doomed order in front

Seed 24697208, one of 100,000 at 4a3e918: an application held all 4 qubits for 500 ms, and three orders that were due
before then were admitted at 0.98 or more. An order of confidence 0 stood in front of them. The forecast had it wait for the qubits,
and took the holds to be over after that; it then cut the order short at its deadline, and did not give the holds back. They now age
only by the time that the order really has (`tests/virtual/test_held_memory.py`).
