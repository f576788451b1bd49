# A pause used up the time for unsaved outcomes

**Found by.** Model-run testing of the disks.

**How it showed.** After the lead had been paused, 1,000 outcomes were erased with a third of their time left.

**Cause.** The lead left out only the outages that it saw.

**Fix.** It adds up the time in which the link served, in steps of at most 2 s in each of which it heard the follower.
The archive's time leaves out pauses too.

**Cost.** One probe every 2 s on a link that has such an order.

**Test.** `test_a_pause_does_not_use_up_the_time_for_unsaved_outcomes` and the next in tests/virtual/test_retention.py.
