# A restarted lead took a waiting set to have lost its place

**Found by.** Model-run testing of restarts, on real processes.

**How it showed.** A set of 12 waited behind a running order, and a long hold behind the set. After one kill of the lead the hold was served,
and the set failed with no pair. It had been told 0.986.

**Cause.** No record said whether an order had lost its place. So a new lead assumed that of every stored order with no grant, if a later one was open.

**Fix.** Each admission records the newest stored order that had no place at that moment, as `overlooked`. A new lead takes an order with
no grant to have lapsed only if it is that one or an older one.

**Cost.** One more field in each record. In older records it is 0, so their orders keep their places.

**Test.** `test_a_set_that_waits_its_turn_keeps_it_through_a_restart_of_the_lead`.

**What is left.** A waiting order still loses its place in a restart if a newer one was without a place at an admission.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
