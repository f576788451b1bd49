# Small stored orders kept a measured one paused

**Found by.** Model-run testing of the core.

**How it showed.** With 5 ms messages or 10 ms syncs, one application ordered one stored pair 50 times a second.
Another's measured orders were told 0.998, and all failed with few pairs or none.

**Cause.** The devices store from a grant until its last herald, and measure nothing meanwhile. An order that passed a
measured one was charged only for the time to make its pairs, here a fortieth of that. So the reserve never ran out.

**Fix.** It is charged for the whole pause, less what an earlier one has already paid for. The measured order counts as
served again only from the herald.

**Cost.** Such a trickle is refused for part of the time that a queued measured order is open. Bookings are not affected.
We did not make the devices measure until the grant is armed, as every set would then lose that time to gather in.

**Test.** tests/virtual/test_passing.py.
