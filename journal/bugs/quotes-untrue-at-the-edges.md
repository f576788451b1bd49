# Five answers that were untrue at the edges

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One pair in two minutes, on a link of 0.012 pairs a second, was told 0.31. The physics gives 0.76. | Every long order set its whole risk aside once more, for later orders that might pass it. | It sets aside at most 0.002, or 0.03 if flows with nearer deadlines are about. The quote is now 0.66, which is the chance if newcomers take all of the reserve. | tests/policy/test_shapes.py |
| A `hopeless` refusal stated 0.93, where the empty memory gave 0.5. | It stated the bound that had shown the order to be hopeless: a warm memory and no delays. | It states the chance with the present memory and delays. | The same |
| A sound link refused orders as `dim` after a fault. | Overdue test pairs took part of its attempts, and the policy saw only the rate that was left. | The policy is told both, and names the `queue`. | tests/policy/test_admission.py |
| A far application's first orders of short-lived pairs failed at a stated 0.999. | Its delay was taken to be 0.6 of a ping. But pairs go one way, and their time limit loses the other way to doubt about its clock. | The whole ping counts until its first hand-over. Of 120 lives of the search's seed 15038579, 2 still fail, where 9 did. | That seed, in tests/virtual/test_search.py |
| On slow disks that other links kept busy, short measured orders were told 0.53 and had 0.26. | Each of their four steps begins just after a sync, and so waits longer than an average record. | A fifth of the time spent waiting behind other syncs is added. That factor is fitted, and they are now told 0.39. | tests/virtual/test_short_measured_orders.py |
