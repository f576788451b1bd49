# A stored order's chance left out a trip

**Found by.** Model-run testing of the core.

**How it showed.** With steady 40 ms messages, or on a link of 1,000 km, orders with tight deadlines were told up to 0.999,
and over half failed.

**Cause.** The lead arms a grant only once it has heard of the follower's sync, which is a round trip. The plan had one
way. A set's time also left out the light's trip before the first success.

**Fix.** An order has no chance if it cannot be armed in time. Pairs one by one start from then, and a set after the
light's trip.

**What failed.** Adding the trip to every stored order. A set gathers during that trip, so its chance became too low, and
a modest application whose sets barely fit got 41% of its orders, down from over 65%.

**Left.** The first orders after messages turn slow on an idle link do not know of it, as it takes the median of its
last round trips. Up to three fail. The test first gives the link ten easy orders, and an expected failure has the rest.

**Test.** tests/virtual/test_passing.py.
