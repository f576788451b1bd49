# A returning disk had an order billed twice

**Found by** an independent test of old disks, which once saw a negative count on real processes. It guessed the cause, and the virtual cluster then showed it.

**How it showed.** An order was fulfilled. Both ends got disks on which it was still open, and archived it as `unconfirmed`. When a good disk came back, two orders showed as 3 fulfilled and -1 unconfirmed.

**Cause.** A record says how much of its order a row of usage holds. The catch-up mended that only if one end had the order open. Of two archived copies it kept the later count, although the other history's row could prevail.

**Fix.** An end that meets an archived copy with another amount opens its own again, with its own history's last row. The rules for open orders do the rest.

**Test.** `test_an_order_that_both_histories_have_archived_counts_once` in tests/virtual/test_returning_disks.py. Of 300 seeds, 25 failed before and none does now.
