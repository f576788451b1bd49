# plan counted long stored orders as failures

**Found by.** Model-run testing of admission.

**How it showed.** It said 50% of a scenario that was fulfilled in full.

**Cause.** It cancelled what was open 10 s after the last order.

**Fix.** Stored orders are played to their deadlines, for up to an hour.

**Cost.** Such plans take longer.

**Test.** tests/bench/test_planning.py.
