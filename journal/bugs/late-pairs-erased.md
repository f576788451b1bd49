# The library erased pairs that the application never saw

**Found by.** Model-run testing of the outcomes.

**How it showed.** Pairs that came after the loop had ended were acknowledged. They could not be resumed, and were not
void.

**Cause.** `Reader.collect_late` acknowledged what it had only passed to `on_event`.

**Fix.** A block counts as given only when the loop returns it. The cursor stops short of it until then.

**Cost.** Such an order stays open at the nodes for the retention time, unless the application reads on.

**Test.** `test_pairs_that_come_after_the_loop_has_ended_are_not_acknowledged` in tests/client/test_sure_outcomes.py.
