# A node refused a burst for an overload that had ended two seconds before

**Found** when a change of messages shifted the luck of `test_it_refuses_nothing_two_seconds_after_the_overload`. Without that change, 5 of 24 other seeds failed too.

**It showed** as one to four orders refused for `cpu` by an idle follower, among the first of a burst.

**Cause.** A calm node books each order at its last price, which the overload had left at 14 ms. Four orders so booked 50 ms, and the node then began its accounts again at 2.5 ms an order. But the 50 ms stayed booked, which is enough for a follower to turn its leads' orders down.

**Fix.** When new accounts lower the price, the time that is booked shrinks with it, as it does whenever the cost falls. None of the 24 seeds fails now.

**Test.** `test_what_was_booked_at_an_old_overload_s_price_shrinks_with_that_price` in tests/link/test_capacity.py.
