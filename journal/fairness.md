# Fairness

Admission by chance alone is first come, first served, so a flood wins. Figures are from
`benchmarks/planner/fairness.py` and the link model: the share of a modest application's orders
that are fulfilled, where 99% is what it gets alone.

## Room, not rations

A token bucket for each flow would hold a flood to its share, but the modest flow's order would
still find the queue full, and an unused share would idle the link. I did not build it. Instead an
order from a flow over its share is admitted only if the next order of a flow that has had less
would still get in. That probe goes through the ordinary admission code, so it works for any shape.

## What went wrong on the way

| Problem | Before | Change | After |
|---|---|---|---|
| The two ends of an overloaded link drifted apart by chance, and were refused for each other's sake | 1,953 refusals in 200 s, and 0.003 of capacity | The tolerance grows by three standard deviations between flows that ask alike | 2 to 15 in 120 s |
| A hot metro link left room for a flow that came every few seconds | up to 220 such refusals on one link in a minute | Probe only above 1.3× demand | 10 in four whole runs, though most became plain `overloaded` |
| A flood of short measured orders counted as bookings, and needed to leave no room | 6% | They compete as stored orders do | 94% |
| A flood used up the slack that patient orders had kept for others, in a crowd of mixed shapes | 75% | It passes only orders with a fifth of their time and 200 ms to spare | 87 to 92% |
| Short measured orders were served at the last moment | 198 of 289 stood still for over 6 s | They are owed a pace, and share unless time is tight | 28 to 53 of 300 |
| A flood with 5 s deadlines filled the queue | 89% | At most 48 queued before it is refused | 99% |
| On a link that takes one sensing order at a time, a flood was let in whenever the queue was empty | 40% | Only once the warm memory nearly has its set | 86%, with 11.3 orders a second in all against 15.4 |

The crowd of mixed shapes and the marginal link showed only on real processes, under the workload
in `checks/independent`. I had believed that on a marginal link one must choose between the modest
flow and a full link. The warm memory gives most of both, because it gathers the flood's pairs with
no order in the queue. With the crowd and the marginal link together the modest flow still gets
only 76%, against 91% alone.

## Bookings

Pure deadline order would put a three-hour key order off until its last minutes, leaving no slack
for a fault and then closing the link to everyone. A fixed reserved rate would refuse short orders
that fit. So the deadline test is the guarantee, and a pace is enforced only on flows over their
share: the others may borrow from a key order's slack. In `tidewater-serial` all 1,000 key orders
are on pace, and 99.3% of the possible stored orders are fulfilled.

## Hoarding

The rule is harsh: beside a sensing application, one that holds 8 of 20 qubits for 100 ms gets one
order a second, though the link is mostly idle. Twelve qubits cannot gather 8 pairs in time, so any
more would come straight out of the other's orders.

## The cost of saying no

A refusal with a full set of checked counter-offers takes about a millisecond, and the slowest
answer on a queue of 128 to 160 mixed orders took 15 ms. Forecasts that start alike now share their
steps, a long queue gets one probe, and a flood's repeats get a standing answer for up to 40 ms.
The slowest then took 6.4 ms, and the median in the mixed crowd fell from 1.05 ms to 0.32 ms.
