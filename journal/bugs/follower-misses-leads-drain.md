# `status` on the follower's host missed its lead's drain

**Found by.** Model-run testing of the operator's tools.

**How it showed.** It showed the link as serving, while the lead refused every order.

**Cause.** Only the follower told the other end of its drain.

**Fix.** The lead says so too, in each session and at each change. The follower only reports it. If it refused orders itself,
it would hide a dark fibre behind the drain, and refuse for a moment after the drain had ended.

**Cost.** One small message at each end of a drain.

**Test.** `test_the_follower_alone_can_say_that_its_lead_is_draining` in tests/virtual/test_disk_trouble.py.
