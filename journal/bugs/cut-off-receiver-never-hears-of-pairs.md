# A receiver that missed an offer never heard of the order

**Found by.** The seed search (`starts --split` 600099517), and then an independent test on real processes, which found the cause.

**How it showed.** A receiver was cut off just before an order, for longer than the retention time. The requester got 15 pairs, and the receiver heard nothing. In the seed, the worker that had its connection was paused.

**Cause.** The node kept the order for the client, but told it only if the client asked by name. It dropped the order once the client answered a ping.

**Fix.** If the receiver has acknowledged none of an order's pairs, the node offers the order on the connection that it then pings. The pairs come as lost, with their IDs. Once the archive has dropped an order of over 256 pairs, they come as a gap with its first and last ID, since every checkpoint writes these records.
A client that let go of the order, or ignored it while answering pings, is not offered it again by the same process.

**Test.** `test_a_receiver_that_missed_the_offer_is_told_of_the_pairs` in tests/virtual/test_last_words.py.
