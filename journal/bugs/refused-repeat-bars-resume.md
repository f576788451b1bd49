# A refused repeat barred `resume`

**Found by.** Model-run testing of the outcomes.

**How it showed.** It raised `InvalidRequest` until the link was back.

**Cause.** The client counted a refusal's unrecorded verdict as having the order.

**Fix.** Only an order that was acknowledged counts.

**Cost.** None.

**Test.** `test_a_refusal_does_not_bar_a_resumption` in tests/client/test_sure_outcomes.py.
