# `explain` forgot the orders of a removed link

**Found by.** Model-run testing of monitoring.

**How it showed.** It said that an order which had just been fulfilled was never placed.

**Cause.** Its [look-up said `unknown`](removed-link-hides-outcomes.md).

**Fix.** The same.

**Cost.** None.

**Test.** `test_orders_answer_after_their_link_is_removed` in tests/virtual/test_removed_links.py.
