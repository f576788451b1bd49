# A `resume` that was cancelled as its answer came kept the order

**Found by.** Model-run testing of the clients, on real processes.

**How it showed.** An asyncio time-out and the node's answer came in one turn of the loop. The client then held an order that the
program had no object for, and each retry raised "already has".

**Cause.** The call let go only if it was still waiting for the answer.

**Fix.** It lets go whenever it raises. A receiver may still be offered the order.

**Test.** `test_a_resume_that_is_given_up_just_after_its_answer_lets_go` in tests/client/test_sure_outcomes.py.
