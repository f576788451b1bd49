# `refusals` missed a removal's failures if the receiver's end reloaded first

**Found by.** A run on real processes, with the two ends reloading 3 s apart.

**How it showed.** It said that no order had failed.

**Cause.** The requester's node counts verdicts as it gives them, and this one came from the other end.

**Fix.** It also counts those of a removed link that come from there.

**Cost.** None.

**Test.** `test_a_failure_that_the_receivers_end_gave_is_counted_once` in tests/virtual/test_settling_removed_links.py.
