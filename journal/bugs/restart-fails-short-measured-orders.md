# `entlink restart` failed short measured orders

**Found by** an independent test of the core, on real processes.

**How it showed.** A measured order with a deadline of 0.9 s failed when its node was restarted, although the command promises to fail none.

**Cause.** A node's drain waited for no measured order, while a link's drain waits for those with deadlines of up to 5 s. A move even held them back until they failed.

**Fix.** Every drain goes by `waits_in_drain`.

**A wrong guess** was that a node's drain needed no such wait, since measured orders survive a restart.

**Cost.** A restart or a move can wait up to 5 s longer.

**Test.** `test_a_planned_stop_lets_a_short_measured_order_finish` in tests/virtual/test_leaving.py.
