# Room for named starts, and beside them

The figures are means of eight virtual seeds, with one run on real processes in brackets. The tests are in tests/virtual/test_modest_named_starts.py and test_open_shares.py.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| A tight pair named 0.9 s ahead, beside a flood of keys | All that bookings were owed by its deadline was taken from its 60 ms. | Instalments are queued half a second ahead, so its sleep counts towards them. | 0.78 (23 of 28) | 1.00 (28) |
| Standing orders with near starts, beside booked sets | A timed set allowed later orders a risk of only 0.001. | One that is no leg allows half of what its confidence leaves, up to 0.025. | 0.33 (4 of 9) | 0.89 (7) |
| Sensing beside a flood of tight named starts | The same. | The same. | 0.72 | 0.81 |
| Large named sets beside a flood of short standing orders | Standing orders left the reserve, but in gaps too short for a set. | A flow's further standing orders, beyond a quarter of the link, must leave gaps for modest flows' orders. | 0.20 (7 of 28) | 0.57 (24) |

**Cost.** A set with a named start is told about 0.975, where it was told 0.999. In the second case those sets fell from 0.97 to 0.90, as the standing orders now get in.
In the last, 0.14 of the flood is admitted, where 0.40 was.

**What failed.** The last two cases are still short of their bars.

- Allowing the flood just one standing order gave 0.66. That one can lend only a fifth of a period, so even it keeps a third of the sets out.
- Cutting the time that limited sets may deny from 45% to 25%, with all their spare risk allowed, gave sensing 0.88. It cost the named starts a third, and still missed 0.9.
- Giving legs the larger allowance, which happened by mistake in their quotes, left groups without counter-offers.
