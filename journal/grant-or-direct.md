# Grant or direct

A pair decays while the two ends agree on it, so every millisecond of the hand-over is taken from
its life. Two designs let the station bind a success to its order and herald both ends. Both were
built on one core and measured. **Grant ships.**

- **Grant** (7c47fdd). The pairs' IDs and labels are on both disks before the photon, so each end
  hands over on the herald alone.
- **Direct** (96a8e5c, reverted by a480c1a). Each end syncs the herald and tells the other, and hands
  over once both have. That leaves one sync and one message after the photon.

Direct was given these gains. It arms while the disks sync. An end that is too late declines the
herald, and the order goes on with a new grant. A grant closes at the nearer of the ends' fences, so
a herald that one end missed gives no one-sided pair. On a quick disk the herald's sync runs without
a thread. The policy's margins come from the measured time until both ends have agreed.

It keeps the grant's record for pair IDs and recovery, so a restart never reads the logged herald.
The unit tests were not ported to it.

## Real processes

Three alternating runs of 15 s, seeds 1 to 3, on an otherwise idle 32-core AMD EPYC with Python
3.11.7. Shares are ranges, times and cores are medians, and pairs are sums. `fleeting` and `storm`
show the share of possible stored orders that were fulfilled.

| Scenario | Design | Of capacity | Kept, % | Hand-over p50 / p99, ms | Cores | One-sided / delivered |
|---|---|---|---|---|---|---|
| `overload` | grant | 0.931 to 0.939 | 98.3 to 98.7 | 0.91 / 2.51 | 1.99 | 0 / 103,512 |
| | direct | 0.909 to 0.919 | 98.1 to 98.6 | 1.74 / 4.16 | 2.08 | 0 / 101,176 |
| `rough` | grant | 0.923 to 0.935 | 98.1 to 98.6 | 0.97 / 5.35 | 2.09 | 32 / 102,824 |
| | direct | 0.791 to 0.803 | 97.4 to 97.9 | 5.46 / 11.38 | 2.03 | 16 / 88,392 |
| `fleeting` | grant | 0.198 to 0.253 (25 to 32%) | 97.8 to 98.9 | 0.86 / 2.62 | 1.03 | 130 / 24,060 |
| | direct | 0.002 to 0.003 (0.2 to 0.3%) | 87 to 100 | 2.64 / 5.02 | 0.46 | 8 / 363 |
| `storm` | grant | (95.8, 84.9, 95.7%) | 99.3 to 99.4 | 1.02 / 3.31 | 3.77 | 75 / 673,718 |
| | direct | (85.4, 84.1, 94.0%) | 98.9 to 99.3 | 2.11 / 5.92 | 4.82 | 64 / 668,480 |

## Virtual time

Seeds 1 to 3, 30 s each, and `storm` at a quarter of its size. `entlink bench --virtual --delays` was
given a hand-over p50, its p99 and an answer p50 of 0.6, 1.6 and 2.2 ms (quick), or 1.1, 3.0 and
3.2 ms (slow). Either makes a median sync take about 1 ms. Each cell has grant, then direct.

| Scenario | Delays | Of capacity, or of orders | Kept, % | Hand-over p50 / p99, ms | One-sided |
|---|---|---|---|---|---|
| `overload` | quick | 0.945 to 0.953; 0.878 to 0.886 | 98.7; 98.0 | 0.73 / 1.78; 2.56 / 6.86 | 0; 32 |
| | slow | 0.928 to 0.936; 0.858 to 0.869 | 98.6; 97.8 | 1.22 / 3.21; 3.37 / 8.05 | 0; 8 |
| `rough` | quick | 0.943 to 0.951; 0.778 to 0.802 | 98.8; 97.6 | 0.73 / 2.85; 5.83 / 12.61 | 24; 24 |
| | slow | 0.922 to 0.934; 0.754 to 0.780 | 98.5; 97.5 | 1.23 / 3.85; 6.66 / 13.58 | 32; 8 |
| `fleeting` | quick | 68 to 69%; 0.0 to 0.1% | 98.7; 14 of 15 orders | 0.77 / 1.82; 1.96 / 3.11 | 81; 8 |
| | slow | 14 to 17%; 0.0% | 97.3; 3 of 4 orders | 1.25 / 3.10; 2.94 / 4.02 | 391; 8 |
| `storm` | quick | 96 to 97%; 90 to 94% | 99.4; 99.4 | 0.84 / 2.00; 2.33 / 6.46 | 43; 29 |
| | slow | 95%; 91 to 92% | 99.3; 99.3 | 1.37 / 3.69; 3.10 / 7.67 | 67; 144 |

The pairs delivered in a row's three runs were 170,000 to 210,000 on `overload` and `rough`, and
about 290,000 on `storm`. On `fleeting` grant delivered 88,346 and 35,251, and direct 94 and 24.

## One order

From `python benchmarks/order_cost.py`, again with grant first.

| Order | Syncs | Node wake-ups | Bytecodes |
|---|---|---|---|
| A set of 8 | 2.0; 4.0 | 14.6; 18.7 | 35,588; 39,944 |
| 8 one by one | 2.0; 5.1 | 16.8; 22.7 | 42,412; 50,813 |
| A single pair | 2.0; 4.0 | 17.2; 18.2 | 34,122; 36,644 |
| 100 measured | 6.2; 6.2 | 35.9; 35.9 | 64,625; 65,070 |

## Where the audit failed

Neither design broke promises 1 to 4 in any run of these tables. Both broke promise 5 on `storm`.

- Direct had three violations in each of the real runs of seeds 1 and 2, and one in the slow virtual
  run of seed 1. The five that were read were `share_denied`.
- Grant had one `share_denied` in the real run of seed 2. Its cause was not found.

`entlink search` ran 3,000 `mixed`, 3,000 `turmoil` and 200 `attrition` seeds on each. Both fail
`attrition` seed 167 with `chances_overstated`. Grant also fails `turmoil` seed 197 with
`reset_within_hold`: a `Keep` took 1.5 ms, and the device's cut-off came first.

## Why grant

It fulfils more in every pair of runs, with half the syncs. The slower disks and the cuts of `rough`
cost direct 0.11 of capacity on real processes, and grant under 0.01. Where pairs last 3 to 16 ms,
direct must refuse nearly every order.

## Wrong guesses, and what each change gave

The trials are single virtual runs of seed 11, with the quick delays unless it says otherwise.

- **Direct was expected to give far fewer one-sided pairs.** It does not. Its last message can be
  late at one end, just as a herald can. Outside `fleeting`, the real runs had 107 for grant and 80
  for direct, and the virtual ones 166 and 245. They come in sets of 8, so these counts are rough.
  Grant's real price is on `fleeting`: 5 pairs in 1,000.
- **Arming before the sync** gave nothing where orders queue: 0.880 against 0.881 on `overload`, and
  0.782 against 0.789 on `rough`. It helps `fleeting` with the virtual cluster's default timing,
  whose syncs take 0.3 to 0.6 ms: 43% of orders against 29%. Grant fulfils 82% there.
- **Declining a late herald** changed only `storm`: 2 missed hand-overs against 7, and 8 one-sided
  pairs against 24.
- **Direct's refusals on `fleeting` looked too timid**, since the policy counts a declined herald as a
  failure. With that risk set to 0, it fulfilled 31% of orders but kept only 69%, gave 1,385
  one-sided pairs and failed the audit. `overload` gained 0.004.
- **Not tried:** putting off an order's own sync, so that on a warm link one sync takes the herald
  too. It would save direct a sync on `storm`, but not the one after the photon.
