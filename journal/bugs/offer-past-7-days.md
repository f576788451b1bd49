# A counter-offer was longer than an order may be

**Found by.** Model-run testing of the guards.

**How it showed.** The offer for a week's standing order had a deadline of over 7 days, and was `malformed` if taken.

**Cause.** A longer period lengthened the deadline, and nothing checked the result.

**Fix.** The offer stays within the limit, and every offer passes the checks on a request before it leaves.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
