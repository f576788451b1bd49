# An unanswered repeat called a fulfilled order failed

**Found by.** Model-run testing of the outcomes.

**How it showed.** The node was paused while a new client repeated the ID.

**Cause.** A client held an order from when it sent the request, also if that was a repeat.

**Fix.** With an ID that the caller chose, no answer gives `OrderUnanswered` and no outcome. `Unanswered` speaks only of
the request.

**Cost.** None.

**Test.** `test_a_request_that_may_repeat_an_id_has_no_outcome_without_an_answer` in tests/client/test_sure_outcomes.py.
