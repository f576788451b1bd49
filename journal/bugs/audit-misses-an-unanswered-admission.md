# The audit took a link for idle, although it had admitted an order

**Found by.** The search's seed 97002111. It was a known issue, and a few new messages moved one of its rare failures into the 40 lives that every test run plays.

**How it showed.** The audit reported `share_denied` for a burst of 25 orders with deadlines of 28 ms, on a link of one qubit. That happened in 2 of 600 lives before those messages, and in 4 of 600 after.

**Cause.** The link has room for one such order, and admits one. With syncs of up to 8 ms, its answer is sometimes not ready by three quarters of its deadline, so it fails with no acknowledgement.
The audit counted only acknowledged orders as admitted. So it took the link for idle, and owed its one qubit to each of the other 24 orders. The same failure just after an acknowledgement raised no alarm.

**A wrong guess.** The known issue said that all 25 were refused. In none of 400 traced lives did the lead refuse them all.

**Fix.** An order that reached its receiver, and was not refused, counts as admitted. It still counts as unserved if it failed. Of 2,500 lives, 12 failed before and none does now.

**Test.** `test_an_order_that_reached_its_receiver_had_a_place` in tests/audit/test_fair_shares.py, which also shows that a link that refuses the whole burst is still found.
