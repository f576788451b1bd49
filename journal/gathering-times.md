# How long a set takes to gather

Admission needs the time until k halves are alive at once: as a risk, and as cumulants that add along
a queue, from an empty or a warm memory, and after any wait. `policy/gathering.py` builds one table
of hazards for all of that. With 8 pairs it takes 35 µs, and a look-up 1 µs; with 1,000, 2 ms.

For one life nothing expires, so the time is a sum of exponential stages. After that the hazard is
nearly constant. Every figure below is the simulated truth over what was stated, where the risk is
0.01 to 0.1. Above 1 is understated.

## The hazard after the first life

Fitted to a simulation of 1,396 random links (2 to 200 pairs), cold and warm, by least squares on
the logarithm of the risk, with understatement weighing 2.2 times as much. The table is for cold
starts of up to 20 pairs that are cut off within 5% of their life.

| Option | 5% | Median | 95% |
|---|---|---|---|
| The flux into the top state of Engset's loss system | 0.98 | 1.62 | 20 |
| The same, times a random walk's chance of not coming back | 0.12 | 0.81 | 1.74 |
| The birth-death chain's first passage from its stationary state | 0.58 | 0.84 | 1.11 |
| Corrected for fixed lives and dead halves (3 constants) | 0.84 | 0.96 | 1.19 |
| And a bonus for memories that are nearly there | 0.87 | 0.96 | 1.21 |
| And a lull after the first life | 0.87 | 0.96 | 1.06 |
| **And a term in 1/k (6 constants)** | 0.88 | 0.97 | 1.06 |

- **The flux over a clump size was the first guess.** The random walk's clump is right only for
  rare sets, and grows without bound as the mean count nears k. The chain's passage time has the
  right limit at both ends for the same O(k).
- **The hazard is not constant where free qubits set the pace.** The first halves are made close
  together and expire together. With 8 of 8 qubits, hardly a set completes for half a life.
- **Dead halves matter more than expected.** With 8 of 10 qubits, a cut-off 30% late halves the
  hazard. Scaling all rates by the top state's loss failed by orders of magnitude on crowded
  memories, so each state has its own mean rate.
- A search over products of 20 features found nothing much better with seven terms.

## Warm memories

Within the first life a head start is exact. Later it is not: it would promise a stretch without
expiries. So a memory that has idled longer is taken as stationary. Engset's distribution gives the
chance that the set is ready, and otherwise the steady hazard applies at once.

A known count of fresh halves can be taken as a head start (the benchmark's `time_to_make`). That forgets that the count
is known and shortens their lives, so it is cautious: 0.6 to 0.7 at the median, and 1.04 at most.

## Results

`python -m benchmarks.policy.gathering`, on links that the fit did not see: 5%, median and 95%, with
the highest in brackets.

| | The scenarios' links (60) | Random, up to 20 pairs, cut off within 5% (203) |
|---|---|---|
| Mean, cold | 0.98, 0.99, 1.00 (1.00) | 0.97, 0.99, 1.00 (1.04) |
| Risk, cold | 0.90, 0.97, 1.03 (1.09) | 0.89, 0.98, 1.06 (1.22) |
| After a wait | 0.88, 0.97, 1.05 (1.08) | 0.85, 0.98, 1.08 (1.28) |
| Idle for under a life | 0.91, 0.98, 1.04 (1.12) | 0.89, 0.98, 1.06 (1.25) |
| Idle for 1 to 2 lives | 0.51, 0.98, 1.08 (1.19) | 0.25, 0.98, 1.60 (6.2) |
| Idle for 2 to 6 lives | 0.87, 0.97, 1.03 (1.08) | 0.66, 0.98, 1.15 (2.1) |
| One, through its cumulants | 0.74, 0.98, 1.05 (1.19) | 0.61, 0.96, 1.09 (5.8) |
| Sums of 2 to 6 | 0.83, 0.95, 1.04 (1.17) | 0.77, 0.95, 1.08 (1.39) |

Cold starts of over 20 pairs give 0.62, 0.99, 1.16 (1.39), and later cut-offs 0.51, 0.93, 1.01 (1.12).

## Limits

- **A memory with hardly a qubit to spare beats in step for several lives.** Cold starts then do
  better than stated, by up to 4 times in the mean for large sets. Warm ones depend on the phase.
  If dead halves also take over half of its qubits, a warm risk can be 20 times too low.
- **Three cumulants cannot hold a quick body and a rare, very long tail.** The tail hides the body's
  spread, and a risk read near the body's mean was up to 78 times too low. An order's own
  `Gathering.risk` has no such fault, so the larger of the two is the one to state.
- Wilson and Hilferty's cube root understates above a skew of 2, which warm starts often have.
  There `duration.risk` uses one exponential wait that happens by chance.
