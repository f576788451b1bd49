# Pairs that came after a loop had ended locked their requester out

**Found by.** Model-run testing of the clients.

**How it showed.** After a pause past six deadlines, every measured order was refused as `too_many_orders` for the retention
time.

**Cause.** The fix of [late-pairs-erased](bug-late-pairs-erased.md) left such pairs on the node, and the documented loop
never acknowledged them.

**Fix.** Once the loop of a failed order has ended, further pairs are reported lost, and so are void at the other end.

**Cost.** Those pairs can no longer be fetched by `resume`.

**Test.** `test_pairs_that_come_after_the_loop_has_ended_are_given_up_as_lost` in tests/client/test_sure_outcomes.py.
