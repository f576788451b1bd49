# Scheduling at the physical limit

*This describes the planner, which `policy/` has replaced. Commit c0a837b has that code, and `benchmarks/planner/`.*

The aim was 0.95 of capacity with 98.5% kept at 1.5× load. **It is not met**: the system reaches
0.937 with 98.7% on a virtual clock. Figures are from the link model in `benchmarks/planner/`
unless they say otherwise. Options share their seeds, and differences under 0.002 are noise.

## One change at a time

Share of the possible orders fulfilled. The kept share moved by less than 0.002 in every row.

| Variant | `overload` | `tidewater` | `patchwork` | `bursts` |
|---|---|---|---|---|
| **Earliest deadline first** | 0.627 | 0.971 | 0.837 | 0.700 |
| Arrival order, with the same admission | 0.627 | 0.900 | 0.651 | 0.697 |
| Shortest order first | 0.627 | 0.971 | 0.834 | 0.700 |
| Never fail a doomed order early | 0.627 | 0.971 | 0.837 | 0.700 |
| Never drop a doomed half early | 0.627 | 0.971 | 0.837 | 0.700 |
| Never keep the memory warm | 0.589 | 0.963 | 0.835 | 0.677 |
| Attempt only once the order is on disk | 0.627 | 0.971 | 0.840 | 0.700 |
| No protocol delay | 0.644 | 0.981 | 0.925 | 0.724 |

I expected more of three of these. Failing early gains nothing once halves pass on, and stays
because the application hears sooner. Attempting during the sync hardly matters once busy links
are warm; it shortens the wait on the others. Dropping early gains no time either: on a 20-qubit
link with 47 ms of life a set took 65.8 ms against 66.1. It stays because it needed 1.06 drop
messages a set against 2.57, with prompt heralds; with batched ones it saves 3 to 10%.

Passing halves on is the difference between `fcfs` and `admit-all`: 0.675 against 0.940 at 1.5×.
It only works if a set is not given to an order that can no longer hear in time. Before that rule,
`admit-all` wasted 4% of its sets and reached 0.913.

The widest gap to the ideal controller is `patchwork`. Most of it is orders whose pairs live 1.4 ms,
no longer than a hand-over. A margin of 2.2 ms in place of 3 would win back 0.011, at the price of
missed hand-overs, so I left it.

## The last 0.013

| Change at 1.5× load | Goodput | Kept |
|---|---|---|
| None | 0.936 | 98.7% |
| Herald every success at once (60% more reports) | +0.001 | same |
| No fixed margins in the chance | +0.001 | 98.6% |
| Hand-over margin of 2 ms, not 3 | +0.002 | 98.7% |
| Client's margin of 1.5 ms, not 4 | +0.002 | 98.6% |
| All messages and syncs about 40% faster | +0.007 | 98.6% |
| No delay at all | +0.026 | 98.6% |

Admitting everything gives only 0.940 without a warm memory. What the policy can still change is
small; the target needs hand-overs well under a millisecond.

### Letting an order wait for its answer (rejected)

A chance moves as heralds come, so an order refused now may be admissible 20 ms later. I thought
that this would fill nearly every gap. The patch is in commit a66fc47.

| Who waits, and how long | Goodput | Kept | Orders delayed |
|---|---|---|---|
| Nobody | 0.936 | 98.7% | |
| Those that would be refused, 20 ms | 0.941 | 98.4% | 41% |
| The same, 50 ms, admitted at 0.99 | 0.938 | 98.7% | 36% |
| Nobody, with faster messages | 0.943 | 98.7% | |
| All under 0.995, 25 ms, with faster messages | 0.947 | 98.7% | 77% |

An order needs about 140 ms of its 200 for itself, so it cannot wait across the gaps that matter.
At an equal kept share the gain is 0.003 to 0.004, for slow answers exactly when a client most
needs to try elsewhere.

## Which links are kept warm

A warm memory costs heralds and drops whether or not an order comes. On `tidewater`, seed 1, with
messages priced at rough CPU costs:

| Warm after this many refusals in 10 s | Sensing orders fulfilled | Drops a second | Cores |
|---|---|---|---|
| Never | 0.909 | 103 | 2.28 |
| 3 | 0.931 | 248 | 2.46 |
| 1.5 | 0.932 | 454 | 2.71 |
| 0.5 | 0.936 | 1,226 | 3.63 |

Nearly all the gain is on a few hot links. So a link is warmed after one refusal if it is a quarter
busy, and after three otherwise. Dropping halves 25 ms at a time, not 12, lost nothing there and
saved a third of the drops; under overload a coarse tick cost 0.001, so there it stays fine.

`tidewater` fulfils 96.2 to 97.1% of its possible stored orders over five seeds, against an aim of
97%. The hottest link is offered about its whole capacity and accounts for up to a third of the
loss. Warming more links and heralding every success at once reached 97.1% over four seeds, from
96.7%, for 1.2 more cores, which the metro's CPU budget does not have.

## Sharing commits

A commit costs two syncs. Letting one-by-one pairs wait for each other saved 1.05 of 2.75 priced
cores on the busier links of `tidewater`, and cost 0.0003 of its orders. The station does the
waiting, by holding heralds back, so it needs no timer in the node.

## The bound, and the last of the policy's share

`benchmarks/planner/bound.py` plays `overload` with a controller that simulates each admission, hears
every herald at once and is always warm (16 links, 100 s; differences of 0.001 are noise).

| Controller | 1.7 ms hand-overs, instant release | 2 ms, release in 0.5 ms |
|---|---|---|
| Ours, before | 0.931 | |
| **Ours, now** | | 0.926 |
| An exact chance | 0.935 | 0.928 |
| And commits with a 10% risk of a miss | 0.937 | 0.929 |
| And drops an idle memory's surplus 5 ms early | 0.937 | 0.930 |
| Or 15 ms early | 0.936 | 0.929 |

So 0.95 is out of any policy's reach at these delays, and there is no clever warm-memory rule.

- **A smaller commit margin** on overloaded links (cb4c639) gave 0.003 in the model over 6,400 s. Side
  by side on real processes it gave 0.935 against 0.934, with 6 missed hand-overs against 1 in 16,000.
  I kept it to overloaded links, because each miss can leave a set one-sided.
- **The chance** is 0.004 to 0.008 too low at the threshold. I expected the fixed margins to be the
  cause, but they are 0.001 of it. The three cumulants are within a few percent of simulation. The gamma
  shape is the error: at a true risk of 0.040 it gives 0.029 to 0.058, by the state of the memory. A
  constant correction would overstate some chances, for 0.001 of capacity, so I left it. So would
  [a fourth cumulant](chances.md#a-better-shape-for-the-tail-rejected).
- **Prompt heralds and exact drops** together gave 0.001, for 60% more reports. Left.

## Fewer messages

On the sensing links of `tidewater`, four seeds, with messages at their measured CPU costs:

| Variant | Sensing orders fulfilled | Timers a second | Drops | Cores |
|---|---|---|---|---|
| Before | 0.926 | 289 | 306 | 1.73 |
| Warm drops ride on herald reports | 0.924 | 127 | 313 | 1.70 |
| **And reports half as far apart again** | 0.925 | 122 | 282 | 1.63 |
| The second row, and a waiting set's drops 15% of a life late | 0.922, with chances too high | 42 | 270 | 1.61 |
| The second row, warm from 12% of demand | 0.930 | 155 | 599 | 2.21 |
| The second row, warm after any refusal | 0.933 | 198 | 1,249 | 3.38 |

A warm link also re-armed its station at every drop, by an accident of arithmetic. That was half of
the sensing links' arms. Reaching 97% in the metro would take warm memories nearly everywhere, which only hardware
that expires halves by itself could afford. That came later: [warm-memory.md](warm-memory.md).

Letting one-by-one pairs wait up to 60 ms, not 30, saved 0.7 of 1.9 commits an order on the best links.
On 12 qubits it cost 1 to 2% of the orders, and over all links it saved under 0.2 commits, so it is 30.

Cold code costs about 0.11 µs for each distinct instruction. An unopposed order now skips its standing
(2,790 instructions to 2,170), an empty link its dispatcher (660 to 190), and a link with no measured
order its pacing (1,000 to 770). Refusals are 3% of the metro's answers and eight times as dear, so they
set its p99: fewer trial offers took the median refusal from 620 µs to 470.

## What any admission rule could give

With 2 ms hand-overs in the link model (four seeds of 200 s), I lowered every order's confidence to see what is
there to be had, and then tried *provisional seats* (4f23257). An order that just misses its confidence takes its
place in the queue unanswered. It is acknowledged once its chance passes 0.97 or 0.98, and refused if that falls.

| Rule | Goodput | Kept | Answers delayed |
|---|---|---|---|
| **Admit at 0.95** | 0.933 | 98.9% | |
| at 0.93 | 0.935 | 98.4% | |
| at 0.8 | 0.948 | 95.3% | |
| at 0.6 | 0.952 | 89.3% | |
| Admit nearly everything | 0.951 | 67.9% | |
| Seats from 0.8, for up to 50 ms | 0.933 | 98.8% | 25% |
| for up to 100 ms | 0.938 | 98.7% | 26% |
| for the whole deadline | 0.945 | 98.8% | 28% |
| Seats from 0.6, for the whole deadline | 0.947 | 99.2% | 42% |

I had expected admitting everything to give 0.965, and seats to get most of that. At these delays even a link
that refuses nothing only just reaches the target. A chance settles when the order's own set is nearly made, so a
seat helps only if its answer may come as late as a failure would. That renames failures, so I rejected it.

## Other hardware and traffic

240 random links, each with one random shape, from 0.8× to 8× load and 1 to 19 applications, against `admit-all`,
which keeps no promise and so shows what the photons allow. In nine of ten we fulfilled at least 99% as many
orders, and in half at least 12% more. The ten worst, under 93%, were of three kinds:

| Kind | Links | Cause |
|---|---|---|
| Pairs that live 5 to 9 ms | 4 | A 2 ms hand-over takes much of the life. On two of them no order reached its confidence. |
| Deadlines of only 4 to 6 sets, where a set's time varies widely | 2 | The queue must stay short for a chance of 0.95. |
| The same, with several applications | 4 | Room is also left for the smaller ones ([fairness.md](fairness.md#what-protection-costs)). |
