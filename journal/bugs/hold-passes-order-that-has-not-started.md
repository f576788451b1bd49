# A hold passed an order that was not yet being served

**Found by.** Model-run testing of the fixes to admission.

**How it showed.** A set with a 2 s hold was admitted just behind a measured order, was served first, and made a third
of those fail. Another was served before a set that waited for a noisy link, which then failed.

**Cause.** Holds waited only behind stored orders that needed another grant. A measured order's table reaches the
devices later than a grant of the same sync is armed, and a suspended order has no grant at all.

**Fix.** Every order holds back the holds behind it until it has its last grant, or its stream. A slow hold behind a
suspended order is taken to wait until that one's deadline. A measured order that passes a hold allows for the table's
trip.

**Cost.** A hold just behind a new measured order has one more sync. A noisy link refuses more holds.

**Test.** tests/policy/test_held.py, and tests/virtual/test_true_chances.py. The race with the table did not show on the
virtual cluster.
