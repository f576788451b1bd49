# Two bookings shut out a third application's long orders

**Found by.** An independent test of sharing.

**How it showed.** Beside bookings of 50% and 24.9% of a link, an order for 1% for an hour was refused for `reserve`.

**Cause.** [The reserve was only lent](../lending-the-reserve.md), even to the newcomers that it is for. That change also removed the assertion that guarded this.

**Fix.** Small flows may together keep a quarter of the reserve for any time, which is 6% of a link. Each leaves half as much as it has, so the first gets up to 4%, and a flow of over 12% gets none.

**What is left.** Those 6% can be used up, and a newcomer then finds 19%, for brief orders. Beside one order of 75% and another flow's 19%, it finds 4.7%.
A quarter of what is left for every flow was not built: four flows would leave 8% of the link.

**Test.** `test_two_bookings_leave_a_newcomer_a_small_long_order` and `test_bookings_leave_the_reserve_to_newcomers` in tests/policy/test_admission.py.
