# A pause made the nodes forget a ticket in doubt

**Found by.** A test on real processes.

**How it showed.** After a power cut and a pause of the retention time, a holder could not restore its fulfilled order.

**Cause.** A doubt aged by the lead's clock.

**Fix.** It ages only while the lead runs and hears the follower.

**Cost.** None.

**Test.** `test_a_pause_of_a_node_does_not_age_a_doubt` in tests/virtual/test_doubts_are_orders.py.
