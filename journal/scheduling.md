# Scheduling at the physical limit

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
