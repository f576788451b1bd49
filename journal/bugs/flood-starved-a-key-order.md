# Weights hardly reached long orders

**Found by.** Tests on real processes, and in virtual time.

**How it showed.** Beside a flood of stored orders, a key order of the same weight got 7% of the link. Floods with deadlines of seconds got half each, with weights of 9 and 1.
A key order could not book a third of the link beside a long queue, and a new weight did not reach a running order.

**Cause.** The shares counted only what flows asked for in new queued orders. Time ahead went to whoever asked first, and a weight was read once, from the order's ticket.

**Fix.** [Bookings count as demand](../shares-of-long-orders.md), and a flow over its share is promised only a part of it in advance. The requester's end tells the lead of a new weight.

**Cost.** A flood beside a key order of its weight gets half of the link, where it got nearly all.

**Test.** tests/virtual/test_weights.py, and `test_a_key_order_can_book_its_share_beside_a_flood_of_large_orders` in tests/virtual/test_room_for_others.py.
