# A quote at the follower reset the link

**Found by.** Model-run testing of the guards.

**How it showed.** The link's channel was reset 30 times a second.

**Cause.** The follower could not decode the offer of offer-past-7-days.md, and asked again.

**Fix.** The same.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
