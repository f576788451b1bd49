# Rules for tunable links

At a setting m a link is m times as fast, and its pairs live less long. Each end's hardware can run a
small rule on its own successes. Which rule gathers sets best?

## Options

Simulated, for 8 pairs of 0.9, with each rule's parameters found by search. Every qubit emits 10
pairs a second at m = 1, where the fidelity is 0.98, and the best is 1. The good link has 20 qubits
and 80 ms, and its last set is held for 5 ms. The weak one has 12 and 40 ms. The metro has 119 kinds
of link (4 to 20 qubits, 30 to 90 ms). Each cell is for hand-over margins of 1 and 3 ms.

| Rule | Good: sets/s | Weak: chance in 195 ms | Kinds that reach 0.95 |
|---|---|---|---|
| Not tuned | | | 20, 20 |
| The best constant | 67.9, 66.2 | 0.794, 0.704 | 59, 57 |
| A table by the halves alive | 72.6, 71.0 | 0.977, 0.955 | 72, 69 |
| Each pair's life matched to the oldest's | 72.0, 70.6 | 0.997, 0.991 | 77, 74 |
| The same in 4 steps | 70.4, 68.7 | 0.983, 0.965 | |
| In 8 steps | 71.2, 69.6 | 0.992, 0.981 | |
| In 16 steps | 71.6, 70.1 | 0.995, 0.987 | |
| Matched to a clock's period, whatever succeeds | 72.0, 70.4 | 0.997, 0.992 | 77, 74 |
| Matched, with the last pair at the highest setting | 72.9, 71.4 | 0.997, 0.993 | 77, 75 |
| And giving up hopeless rounds | 72.9, 71.4 | 0.997, 0.993 | |
| Matched, within bounds for each count | 72.9, 71.3 | 0.997, 0.993 | |
| **A straight ramp, chosen by `tune`** | 71.8, 70.5 | 0.996, 0.989 | 76, 73 |
| The same, reset a margin after it expires | 71.9, 69.9 | 0.995, 0.986 | |

`python -m benchmarks.policy.tuning` repeats the constant, the table and the ramp.

- **Matching makes rounds.** All halves expire together, so nothing expires within a round and the
  rounds are independent. The rule has one parameter, and its time a closed form.
- **A table by count** only just serves the weak link, with nothing left for lost messages. It has k
  parameters, and unequal lives, for which I found no closed form.
- **A straight line** between the first and last settings lies below the matched curve, so it is
  safe. `tune` picks its length for the least mean time, which needs no
  deadline. The two cost the weak link 0.002.
- **The last pair at the highest setting** adds 1% with 8 pairs, 9% with 4 and 12% with 2, where it is
  the table by count. It would spoil the closed form, and was left out.
- **A clock's period** is as good for 8 pairs, and 6% worse for 2 or 4.
- Single and measured pairs need no search: the highest setting whose pairs outlast the margin.

## In the whole service

`python -m benchmarks.tunable_links` keeps the losing constant beside the ramp, as the best of 40
settings for each plan. It runs in virtual time at 1% loss. A kind counts if it fulfils 90% of 100 orders.

| Rule | Good: sets/s | Weak: fulfilled | Kinds, of 119 |
|---|---|---|---|
| Not tuned | 19.2 | none | 23 |
| The best constant | 66.0 | none, as its chance is below 0.95 | 58 |
| **The ramp** | 70.0 | 99.4% | 75 |

The `tunable` scenario, in virtual time for 60 s on three fresh seeds, gave 70.9 sets/s a good link on
each, 96.1 to 97.4% of the weak orders, and 99.7% kept.

The first comparison showed the ramp at 0% on the weak link. Its process had cached the constant's
"hopeless", so each rule now has its own.

## The stated times

A round succeeds if k − 1 exponential stages fit into its work, the integral of m. A gamma is not
trusted for that chance, which may be far in its left tail and divides the mean, so it comes from a
saddle-point expansion. Eight rounds are traced on a grid, and a steady hazard follows. Choosing and
building take 0.6 to 0.7 ms for 8 pairs, and 14 ms for 500.

The truth over what was stated, on 150 random links, where the risk is 0.01 to 0.1:

| | Least | 5% | Median | 95% | Most |
|---|---|---|---|---|---|
| Mean, cold | 0.99 | 1.00 | 1.00 | 1.01 | 1.04 |
| Risk, cold | 0.88 | 0.94 | 1.00 | 1.04 | 1.10 |
| After a wait | 0.85 | 0.93 | 1.00 | 1.04 | 1.11 |
| Idle for under a round | 0.86 | 0.93 | 1.00 | 1.04 | 1.07 |
| Idle for 2 to 6 rounds | 0.00 | 0.02 | 0.41 | 0.98 | 1.06 |
| One, through its cumulants | 0.16 | 0.54 | 0.98 | 1.39 | 1.82 |
| Sums of 2 to 6 | 0.38 | 0.80 | 1.00 | 1.15 | 2.16 |

Rounds make the distribution lumpy, which three cumulants miss. After the first round a warm memory
is at an unknown point of one. I first took it as empty, thinking that no point is worse. But an order
can come between a round's end and its reset, and on fast links that understated the risk 79 times.
It now counts as just expired.
