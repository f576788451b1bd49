# A removed application's orders ran on if it was soon added again

**Found by.** Model-run testing of the operator's tools.

**How it showed.** After `app remove`, `reload`, `app add` and `reload`, its standing order still ran in three tries of five.

**Cause.** Only the housekeeping, every 2 s, cancelled the orders of applications that were gone.

**Fix.** The reload does so too.

**Not changed.** A node that never runs without the application, as when both edits come before one reload, keeps its orders.
It sees only new tokens, with which the application can resume or cancel them. The manual now says so.

**Cost.** None.

**Test.** `test_their_orders_are_cancelled_though_they_are_added_again_at_once` in tests/virtual/test_removed_applications.py.
