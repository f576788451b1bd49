# Many flows that were a little over their shares all passed as lucky

**Found by.** Mix 9121 of `benchmarks.policy.mixes`, as `share_denied`. An application that asked for 4% of the link lost 37% of its orders, and the heaviest lost 43%.

**Cause.** A flow counts as modest if luck can explain its excess over the last 3 s. Here eight flows each asked for about 1.6 times their share, in 4 to 11 orders in that time.
That is within three standard deviations, so hardly any of them left room for the others.

**Fix.** While a link is full, each survey of the shares also averages every flow's demand over 12 s, where luck is under half as large. A flow that is clearly over its share by that average is not modest.

| | Before | After |
|---|---|---|
| Mix 9121 in 12 lives: those with `share_denied` | 7 | 0 |
| Its modest applications' orders that were fulfilled | 0.65 | 0.77 |
| Its fulfilled pairs | 8,244 | 8,177 |
| Mixes 9100 to 9169: those with a violation | 2 | 0 |
| Their mean goodput, and the modest applications' share | 0.952, 0.867 | 0.951, 0.877 |
| Goodput of `overload`, `uneven` and `crowded` in test_goodput.py | 0.953, 0.932, 0.799 | the same |

The modest applications of mix 9121 still lose over a fifth of their orders, although the audit no longer finds too many of those owed.

**Test.** tests/virtual/test_open_mixes.py.
