# A flood after an idle second seemed cheap

**How it showed.** `exchange`, with the hub held to one process, once kept only 97% of its admitted orders, and the audit reported `chances_overstated`.
In two of three traced runs, an order's [cost](../booking-time.md) was under 1 ms after the first 50 ms. The first guess is 2.5 ms, and the true cost was 1.8.

**Cause.** While orders want all of the time and the core is not full, the cost falls, and the longer that lasts the further. A calm process seldom reviews itself,
so a flood's first review spanned the idle time before it. The core seemed nearly empty, and the orders seemed to have waited throughout. The hub then admitted twice what it could serve, for a third of a second.

**Fix.** Such a review counts as at most 30 ms, since a process that is in demand reviews itself about that often.

**Test.** `test_the_idle_time_before_a_flood_does_not_make_its_orders_seem_cheap` in tests/link/test_capacity.py.
