# A restored order was taken for another of its name

**Found by.** A test on real processes.

**How it showed.** `look_up(order)` said `unknown` of a fulfilled order, and `await_voids` waited in vain. A receiver that was away for the retention time never heard the outcome.

**Cause.** A restored order has a new `opened`, and no receiving client. The library took it for a namesake, and `UntoldOrders` kept it for nobody.

**Fix.** A look-up gives it no `opened`, which older libraries accept too. Its outcome is kept as for an absent client, and found by its name.

**Cost.** None.

**Test.** `test_a_restored_order_is_its_receivers_and_no_namesake_of_the_original` and `test_a_receiver_that_is_away_for_the_retention_time_hears_the_restored_outcome` in tests/virtual/test_doubts_are_orders.py.
