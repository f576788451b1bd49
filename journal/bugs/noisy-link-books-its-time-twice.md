# A noisy link gave away the time of the orders that waited for it

**Found by.** Model-run testing of the core.

**How it showed.** After the link recovered, an order that had been told 0.999 got half of its pairs.

**Cause.** An order that waited as `link_noisy` had no job, so the policy forgot its booking.

**Fix.** It keeps its place, as planned for the calibrated link. Giving it only what is left after the recovery would
have let a later order evict it.

**Cost.** A noisy link can be idle, and still refuse a large order that it could serve while the noise lasts.

**Test.** tests/virtual/test_true_chances.py.
