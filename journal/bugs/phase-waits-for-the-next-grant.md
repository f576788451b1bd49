# A standing order's phase was corrected late

**Found by.** The seed search, as `starts` 500008534.

**How it showed.** The periods stepped by 0.85 ms long after the correction, and the audit reported `wrong_period`. After a `resume`, ten restarts of the node left four orders 2.2 to 8.5 ms apart. The listed issue of a first set outside its period was another bug, seed 76001651, which had [already been fixed](stale-greeting.md).

**Cause.** A grant was fenced only if its next turn was over a second away. Only the first holder's clock was followed.

**Fix.** The lead fences the grant as soon as it is clear of a period's start.

| Rule | Failed lives of the seed, of 601 | Widest spread in 21 runs | Periods missed |
|---|---|---|---|
| Wait for the next grant | 3 | 1.4 ms | 0 |
| Fence at once | 0 | 1.9 ms | 1 |
| Fence clear of a start | 0 | 1.1 ms | 0 |

A later holder's clock is followed too, if it puts the start within 20 ms of where it is. The ten restarts then leave at most 0.7 ms. A holder on another machine has no such clock, and that case is open: the cursor would have to carry the start.

**Test.** `test_a_corrected_phase_does_not_wait_for_the_next_grant`, and `test_resumed_standing_orders_keep_their_phase_through_the_nodes_restarts`, which has the open case as an expected failure.
