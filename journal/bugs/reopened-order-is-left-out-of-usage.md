# An order that was opened again was left out of usage

**Found by.** the seed search, as `histories` 92020154, on that draw's first run

**How it showed.** Both ends got old disks, and a newer disk came back later. Its node was killed just as the lead opened the next epoch.
An order that every disk had was then in no row of usage.

**Cause.** The lead had both the order's archived copy and a later, open one, and sent both in the second catch-up. The follower judged what the
lead's row held by the first alone. So it marked the order as counted in a row that lacked it.

**Fix.** The peer's open copy replaces what its archived copy said, unless it only echoes this end's own count.

**Test.** `test_usage_has_an_order_that_the_peer_has_archived_and_opened_again` in tests/virtual/test_search_steps.py. At first 1 seed in 3,500 showed the bug.
With restarts as fast as a catch-up's steps, 14 of 2,500 did, and none with the fix.
