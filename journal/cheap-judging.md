# Judging an order cheaply

## The problem

A sampling profile of real nodes on `tidewater --scale 0.15` gave 14% of their time to the policy and to measuring delays. Planning was the largest part.
A link of the metro sees an order every few seconds, and its measured delays were never twice the same, so hardly any order found its plan in the cache.

## What each change gains

The figures are microseconds for each fulfilled order, from one run of 20 s before and one after, on a busy machine. The nodes took 11,000 and 9,700 in all, so about a tenth of each gain is the machine's.

| Change | Part | Before | After |
|---|---|---|---|
| A calm link keeps the delays of each kind of order until they differ by enough to matter. The order's own plan shows that the hardware will do, so no second plan is made for that. | Planning | 441 | 219 |
| Small delays are worked out again after 2, 4 and 8 samples, and then every 8, unless one is clearly slower. | Samples | 279 | 155 |
| Rounding looks its step up in a table. | Rounding | 68 | 25 |
| A hopeless order's counter-offers are kept with its kind. | Those offers | 46 | 38 |

Three more changes were not measured by themselves. Later deadlines are offered in steps of a quarter, so that a busy link's offers share plans.
The lead no longer sets a timer for each report of delays. A memory with an emitter for each qubit has a closed form for its stale halves.

A refusal for slow hand-overs tries later deadlines, and then other terms. A flow now gets the same offers again for 200 ms. With an order every 20 ms, in a loop, that took such a refusal from 816 to 336 µs.

## What we did not build

| Option | Why not |
|---|---|
| Rounding every delay up to a few standard values | A sensing order's margin would about double, and its risk with it. |
| Remembering the whole judgement of an empty queue | The forecast takes 90 µs, which is 1% of a node. It would be a second copy of the rule. |
| A least time between a follower's reports of its delays | They already ride on other messages, and take about 50 µs. The last report of a burst would need a timer of its own. |
