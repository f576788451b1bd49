# Pairs that came after a loop had ended locked their requester out

**Found by.** Model-run testing of the clients.

**How it showed.** After a pause past six deadlines, every measured order was refused as `too_many_orders` for the retention
time.

**Cause.** The fix of [late-pairs-erased](late-pairs-erased.md) left such pairs on the node, and the documented loop
never acknowledged them.

**Fix.** A client gives up its oldest such pairs before they reach the node's limits. They are lost, and void at the other end.

**Cost.** Those can no longer be fetched by `resume`.

**Test.** `test_the_oldest_are_given_up_before_they_lock_the_application_out` in tests/client/test_sure_outcomes.py.

**What else was considered.** Giving them all up at once, which [lost data](deadline-discards-backlog.md).
