# A link that refused every order fired no alert

**Found by.** an independent test of the operator's tools

**How it showed.** With syncs of 0.9 s, a link refused 589 orders of 589, and nothing fired. `OrdersFailing` also stopped once the orders for a receiver that never reads were refused, and no longer failed.

**Cause.** No rule looked at refusals, except those for `cpu`.

**Fix.** `LinkServesNobody` fires for a link that is up, refuses most orders and delivers no pairs. It leaves out only the reasons that a sound, idle link would give too. An overloaded link delivers pairs.

**Test.** tests/monitor/test_alerts.py.

**What stays.** `status` lists the refusals, but calls such a link `idle`. It looks once, and the link can still serve an order with a longer deadline.
