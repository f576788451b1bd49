# A pause expired the outcomes of a link whose peer had left

**Found by.** Model-run testing of removals.

**How it showed.** The node woke, and dropped 100 unsaved outcomes at once.

**Cause.** Their retention time went by the clock.

**Fix.** It counts rounds of housekeeping.

**Cost.** None.

**Test.** `test_a_pause_does_not_expire_the_outcomes_of_a_link_whose_peer_has_left` in
tests/virtual/test_settling_removed_links.py.
