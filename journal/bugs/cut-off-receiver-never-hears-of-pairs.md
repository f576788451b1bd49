# A receiver that missed an offer never heard of the order

**Found by.** The seed search (`starts --split` 600099517), and then an independent test on real processes, which found the cause.

**How it showed.** A receiver was cut off just before an order, for longer than the retention time. The requester got 15 pairs, and the receiver heard nothing. In the seed, the worker that had its connection was paused.

**Cause.** The node kept the order for the client, but told it only if the client asked by name. It dropped the order once the client answered a ping.

**Fix.** If the receiver has acknowledged none of an order's pairs, the node offers the order on the connection that it then pings. The pairs come as lost, with their IDs.
A client that let go of the order, or ignored it while answering pings, is not offered it again by the same process.

**Large orders.** At first an order of over 256 pairs kept only its first and last ID, and nothing showed that this was needed. An application's large orders now share 524,288 IDs on a link, which is twice the unacknowledged pairs at which it is refused new orders.
Some bound is needed, because [a dead client looks like one that is cut off](cut-off-receiver-loses-outcomes.md). Past it the oldest orders come as a gap, with its count and its first and last ID.
Every checkpoint writes these records, at up to 6 bytes a pair. That adds at most 3 MB to the 9 MB that the small orders could already take.

**Test.** `test_a_receiver_gets_the_ids_of_large_orders_or_a_gap_past_the_limit` and `test_a_receiver_that_missed_the_offer_is_told_of_the_pairs` in tests/virtual/test_last_words.py.
