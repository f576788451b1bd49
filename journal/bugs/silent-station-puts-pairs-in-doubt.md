# A silent station put pairs in doubt that it still knew of

**Found by.** Reading the audit's excuses against the five promises.

**How it showed.** A node restarted while its station was paused for 3 s. An order with 20 s left failed, with its pairs
in doubt.

**Cause.** The restarted end waited 1 s for the station's count.

**Fix.** It waits until the order's deadline, a verdict or a cancel, and for at least 1 s. If the station answers, the
order goes on. So a silence changes no outcome. The audit allows such a doubt only if the silence lasted until the order was over.

**Cost.** With a dead station, the order fails at its deadline and no longer after 1 s. Until then the restarted node
answers no request about it but a cancel or a verdict.

**What is left.** Once the order is over, its receiver is owed the outcome, which follows all of its pairs. A station
that is silent and one that is dead look the same, so waiting on would leave that receiver with no answer for good.
The pairs are then in doubt, although a paused station still knows.

**Test.** `test_an_order_outlasts_a_restart_beside_a_silent_station` and the next, in tests/link/test_grants.py.
