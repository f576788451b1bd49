# Usage dropped days out of turn, and called the hole complete

**Found by.** An independent test of usage.

**How it showed.** A standing order ran from day 1 to day 7. On day 134, days 2 to 6 were gone, while the link was `complete` since day 1.

**Cause.** Days were ranked by their last archived order, and the start of the records was inferred from the next day to go.

**Fix.** Each hour has a row whose version is its latest admission, and days are ranked by that. Each dropped day is recorded, and the ends merge those records.
A hole is a gap, and so is a dropped day that `--since` asks for. A disk of 0.4.0 keeps the start that it claimed, as it does not show which days it dropped.

**Cost.** One more row for each hour with orders.

**Test.** `test_days_are_dropped_in_turn_although_an_order_has_run_through_several` and the next in tests/virtual/test_usage.py.
