# The command left one-sided sets of a standing order unmarked

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** After the receiver and its node had crashed, `entlink order` printed their sets, said `fulfilled` and
exited 0.

**Cause.** A standing order now ends without its receiver, and the command waited for voids only after a failure.

**Fix.** It waits after any end of a standing order, and names the pairs that the other end has not confirmed.

**Cost.** None.

**Test.** `test_the_command_waits_for_the_voids_of_a_standing_order_that_was_fulfilled` in
tests/client/test_connectors.py.
