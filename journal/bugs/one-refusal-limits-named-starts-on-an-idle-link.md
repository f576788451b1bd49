# One refusal limited named starts on an idle link

**Found by:** An independent test of the change to sharing.

**How it showed:** After one refused order of 150 pairs, an application that used 4% of a link lost 60% of its sets for 30 s.

**Cause:** The order was refused needlessly, as it could be served around the sets. It then claimed a gap as long as itself, and the limit outlived its flow's interest.

**Fix:** A divisible order is forecast around timed sets. A gap is at most one filling of the memory. The limit lasts 3 s unless the refused flow goes on ordering.

**Test:** `test_a_divisible_order_is_served_around_named_starts`, `test_large_orders_cost_sparse_named_starts_little` and `test_the_limit_soon_ends_after_a_single_refusal` in tests/virtual/test_modest_named_starts.py. [The design note](../denied-time.md#limiting-only-as-far-as-needed) has the figures and what failed.
