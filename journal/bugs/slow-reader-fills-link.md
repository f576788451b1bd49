# One slow receiver filled a link's places

**Found by.** Model-run testing of the disks.

**How it showed.** A receiver acknowledged nothing of 4,096 small orders, and every other application was refused on an
idle link.

**Cause.** Failed orders stay open for their readers, and were counted only by link and by sender.

**Fix.** They are charged to the receiver. With 256 of them on a link, their senders' orders to it are refused as `over_receiver_limit`
until it acknowledges some.

**Cost.** Sixteen such receivers together can still fill a link.

**Test.** `test_a_receivers_failed_orders_do_not_fill_the_link` in tests/virtual/test_slow_readers.py.

**Since then.** On a link that is three quarters full, one sender's measured orders to one receiver may number only a 32nd of the free places.
So it takes over a hundred more such pairs to fill it. `test_many_such_receivers_together_do_not_fill_it` shows that.
