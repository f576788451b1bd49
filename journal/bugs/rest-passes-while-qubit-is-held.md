# A standing order's rest passed while its qubit was still held

**Found by.** The seed search, as `turmoil --split` 400001723, which failed in 19 of 300 lives.

**How it showed.** With no fault, orders that were told 0.998 got no pair for 10 s, beside a standing order with a late reader on a link of one qubit.

**Cause.** A set that overstays [costs its order the next period](late-reader-keeps-only-qubit.md). A set can be taken one and a half periods after its own began, and then be held
for half a period. The rest was then over just as the qubit came free.

**Fix.** The order rests until the first period whose turn leaves others a period's reserve after the set is surely free.

**Cost.** With holds of 47 to 50 ms in periods of 100, ten pairs took another order 0.4 to 0.6 s, where they took over 5.6 s. The late reader got 46 to 55 of its 100 sets,
where it got 46 to 52. With a hold of 5 ms, nothing changed.

**What failed.** With the usual lateness of timers, a reader on the brink loses every set, and so holds none. The test needs punctual timers.

**Test.** `test_the_rest_for_a_set_that_is_kept_for_two_periods_comes_once_it_is_free` in tests/virtual/test_standing_orders.py.
