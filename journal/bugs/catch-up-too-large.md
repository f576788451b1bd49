# A large backlog kept a link from catching up

**Found by.** Model-run testing of the disks.

**How it showed.** With 110 unacknowledged orders of 65,000 pairs, the channel was reset about 200 times in 30 s.

**Cause.** All open orders went in one message, which overflowed the channel.

**Fix.** Open orders and corrections go in parts, as the channel drains. One that changes meanwhile is sent again.
Orders that expire together are filed a megabyte at a time.

**Cost.** None.

**Test.** `test_many_large_orders_go_in_parts` and the next in tests/link/test_broken_catch_ups.py.
