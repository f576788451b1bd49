# A standing order shut named starts out

**Found by:** An independent test of the change to sharing.

**How it showed:** One standing order for 40% of a link got nearly all named sets of a modest application refused. The same sets with no start got in.

**Cause:** A timed set could never go before the turns. It was judged as if it still met them, and the standing order was charged for its sleep.

**Fix:** Such a set meets no turn, and costs only the turns that may still be open at its start. Other orders can now use its sleep beside standing orders too. **Still open:** beside a flood of short standing orders only a fifth of large named sets get in. Those orders can spare a quarter of a period each, and a named start cannot wait for a cheap moment as an ordinary set does. A finer cost, which let a turn keep its progress, gave only 0.25 for 0.19, and was dropped.

**Test:** `test_named_and_ordinary_sets_get_in_beside_a_dense_standing_order`, and an expected failure for the flood, in tests/virtual/test_modest_named_starts.py. [The design note](../denied-time.md#limiting-only-as-far-as-needed) has the figures and what failed.
