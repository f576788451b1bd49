# An order that was refused as `no_such_link` later became `unconfirmed`

**Found by.** A seed search in which removals are never undone.

**How it showed.** Only the lead had the order when the link was removed. Both ends restarted, and the follower, alone,
refused its retry. After they met, look-ups said `running` and then `unconfirmed`.

**Cause.** The order was `doubted`, though the follower's disk was known to have every order that was ever acknowledged.

**Fix.** The requester's end records such an order as refused.

**Cost.** None.

**Test.** `test_an_order_that_only_the_lead_had_stays_refused` in tests/virtual/test_settling_removed_links.py.

**A second case** came from the seed `overdue` 51001380. If the ends stayed apart for 15 s, the lead said `unconfirmed` alone, and the requester's
end took that for a verdict. `unconfirmed` decides nothing, so that end now records the refusal all the same. The next test in that file shows it.
