# A restart gave a hold the qubits of a standing order

**Found by.** Model-run testing of restarts, on real processes.

**How it showed.** A set with a long hold lost its place while its receiver was away, and a standing order was admitted meanwhile.
The set rightly waited, until the station or the lead was killed for 0.1 s. It was then served, and the standing order missed all 29 later periods.

**Cause.** An epoch plans the open orders oldest first. So the set was asked what it would cost the standing orders while the policy had none.

**Fix.** Before a stored order that has lost its place is planned, every standing order is. If that takes more turns, it waits for them.
The check is in `may_serve`, which also comes before an order is suspended on a noisy link.

**Cost.** A waiting order that [a restarted lead takes to have lapsed](lead-restart-lapses-waiting-set.md) now waits for standing orders too.

**Test.** `test_a_restart_does_not_give_a_hold_the_qubits_of_a_standing_order`.

**Since then.** [Stored reservations](../reservations.md) have replaced this fix. Its test remains.
