# A reader that kept acknowledging held up a catch-up

**Found by.** Model-run testing of an earlier fix.

**How it showed.** After one restart, a link stayed `catching_up` until a reader with a large backlog had drained it.

**Cause.** [The catch-up in parts](catch-up-too-large.md) sent an order whole again each time that it changed.

**Fix.** Each goes whole once. What has changed since follows in the last message, without the pairs.

**Cost.** None.

**Test.** `test_a_reader_that_keeps_acknowledging_does_not_hold_up_the_catch_up` in tests/link/test_broken_catch_ups.py.
