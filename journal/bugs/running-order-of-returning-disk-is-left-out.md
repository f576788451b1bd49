# Usage left out an order that still ran on a returning disk

**Found by.** earlier tests of returning disks, which left it as a known issue

**How it showed.** Both ends served from old disks, finished an order, and dropped it after the retention time. A newer disk came back on which the order still ran. Its row prevailed, and the order was in none.

**Cause.** Such an order got [a row of its own](returning-disk-leaves-order-out-of-usage.md) only if the returning disk had its verdict.

**Fix.** It also gets one if it has had pairs. No disk knows its outcome any more, so it counts as `unconfirmed`, with the pairs that the returning disk knows of.

**What stays.** An order with neither pairs nor a verdict on that disk is still left out. The peer's word that it is over is the same as for an order that never reached both disks, which is not usage.

**Test.** `test_an_order_counts_although_it_still_ran_on_a_newer_disk_that_comes_back` in tests/virtual/test_usage_of_expired_orders.py.

**Undone, so the bug is open.** With the fix, `test_a_busy_spell_leaves_nothing_behind` saw the capped table `TrackRecord._counted` grow by 42 entries, where it allows 40. That may be only the seed's luck, but we have not traced it. Commit 36026f99 has the fix, and the bug's tests are expected to fail.
