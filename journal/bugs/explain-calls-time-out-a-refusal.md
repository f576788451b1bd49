# `explain` called an order that timed out refused

**Found by.** Model-run testing of the operator's tools.

**How it showed.** It also advised against a retry. `refusals` counted the same order as failed.

**Cause.** A node keeps a request that came too late among its refusals.

**Fix.** `explain` tells it as `failed (deadline)`.

**Cost.** None.

**Test.** `test_a_request_that_came_too_late_has_failed_and_may_be_tried_again` in tests/monitor/test_story.py.
