# plan hid a scenario's overload

**Found by.** Model-run testing of admission.

**How it showed.** It said 100% of a link that was asked for 1.3 times its rate, with no warning.

**Cause.** Only traffic from `--rate` was checked for a growing queue.

**Fix.** All traffic is.

**Cost.** None.

**Test.** tests/bench/test_planning.py.
