# Requests that waited for one link stalled the node

**Found by.** Model-run testing of the guards.

**How it showed.** None of 30 orders on its other link was fulfilled.

**Cause.** Every turn of any link went through all waiting requests.

**Fix.** Each link has its own queue, which is looked at only once it has caught up. The verdict of a client that hangs
up meanwhile is now kept too.

**Cost.** None.

**Test.** `test_requests_that_wait_cost_other_links_nothing` in tests/virtual/test_retry_or_repeat.py.
