# Waits grew with the deadline

**Found by.** Model-run testing of the monitoring.

**How it showed.** 17 ms were shown as 1,456 with a deadline of an hour.

**Cause.** The wait was worked back from the deadline, with its allowance for drift.

**Fix.** It is the time from the submission to the verdict, both on the holder's clock.

**Cost.** None.

**Test.** `test_a_wait_does_not_grow_with_the_deadline` in tests/virtual/test_true_counts.py.
