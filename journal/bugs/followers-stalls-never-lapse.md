# A lead refuses orders long after its follower's stalls have ended

**Found by.** An independent test of the pooled stalls.

**How it showed.** A follower was stopped 12 times for 80 ms. Its lead then refused all 149 stored orders of the next 30 s for `cpu`, and also one with a deadline of 5 s. The memories had a `decay_ms` of 200.
One measured order ended it. Before stalls were pooled (f5ec66ef), the link served again after 0.6 s.

**Cause.** Nodes that share no capacity, as on two hosts or with a core each, send their stalls in `Strain`. The message that ends a spell can still have some, and the lead keeps them in `Ration.theirs`.
The follower would correct that at its next order, but the lead refuses those without asking it.

**Fix.** None yet. A peer's stalls could lapse, as its gap does.

**Test.** `test_a_lead_serves_again_after_its_followers_stalls` is an expected failure.

**Since then,** [the pooling has been undone](stalls-fail-admitted-orders.md), and that test passes. No release had this bug.
