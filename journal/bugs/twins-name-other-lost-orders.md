# Two stores named different lost orders, and one list was dropped

**Found by.** A test on real processes.

**How it showed.** After two rollbacks, each store had an order that the other lacked. Both answered, and one ID was still billed twice.

**Cause.** The link kept only the longer list.

**Fix.** It keeps their union.

**Cost.** Up to twice the memory for those names.

**Test.** `test_two_stores_that_each_have_other_lost_orders_free_neither_id` in tests/virtual/test_known_losses.py.
