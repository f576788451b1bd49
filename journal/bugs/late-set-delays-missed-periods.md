# One late set delayed every later report of a miss

**Found by.** Model-run testing of the outcomes.

**How it showed.** By as long as that set had been held up.

**Cause.** Each set timed the periods afresh from its arrival.

**Fix.** A set may move that time later only by what the clocks can drift, and 1 ms.

**Cost.** None.

**Test.** `test_a_set_that_was_held_up_does_not_put_off_later_misses` in tests/client/test_sure_outcomes.py.
