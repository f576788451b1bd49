# The qlink adapter could not measure stored pairs on poor memories

**Found by.** An independent test of the client's fixes, on real processes.

**How it showed.** On a link whose pairs fall below the minimum in 5 ms, every such request got `NOTIME`.

**Cause.** Since [an earlier fix](qlink-measures-below-minimum-fidelity.md), the adapter always asked for pairs that last 5 ms after delivery.

**Fix.** After a refusal that decay can explain, it orders again with 2 ms, 1 ms and no margin. Each order has a new ID and what is left of the deadline. The fidelity is still checked at the measurement.

**A wrong guess.** The first attempt ordered again only after `hopeless` and `fidelity_unreachable`. This link says `overloaded`, with the cause `delay`.

**Not chosen.** With no margin at all, sound links could deliver pairs at their limit too. A margin from the calibration costs every request a round trip, and ignores the link's delays.

**Cost.** A request takes up to three more refusals. In two runs on that link, on a busy machine, 141 of 280 requests succeeded at both ends, 96 were refused, 19 expired at both ends and 24 at one. Release 0.4.0 served 135 of 164 in another run, but did not check their fidelity. On memories ten times better, all 174 succeeded with the first order.

**Test.** `test_poor_memories_are_asked_for_less_within_the_same_deadline` in tests/client/test_qlink_troubles.py.
