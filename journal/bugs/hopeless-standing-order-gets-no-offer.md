# A hopeless standing order got no counter-offer

**Found by.** Model-run testing of admission.

**How it showed.** On a link with one emitter there was none, though one pair a second was admitted.

**Cause.** Offers changed the period or the size, never both.

**Fix.** If neither will do alone, both change.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py, which also stores random orders and starts again on a changed link
under every policy.
