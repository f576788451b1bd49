# A drained link was shown as serving

**Found by.** Model-run testing of the monitoring.

**How it showed.** It refused every order, while `link_up` was 1 and its other node healthy.

**Cause.** Only the node's state knew of the drain.

**Fix.** A link with a draining end is `draining`, which does not serve.

**Cost.** None.

**Test.** `test_a_link_with_a_draining_end_does_not_serve` in tests/monitor/test_unknown.py.
