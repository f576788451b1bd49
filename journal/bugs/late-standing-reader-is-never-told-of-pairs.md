# A late reader of a standing order was never told of its first pairs

**Found by.** An independent test of the core, on real processes.

**How it showed.** A receiver began to read after 2,000 periods, and its blocks named only the last 1,024 pairs.

**Cause.** The client bounded its unread lost sets by dropping the oldest, which it had already acknowledged.

**Fix.** It drops none. While over 1,024 are unread it sends no acknowledgement, so the link pauses the order as for any silent reader. The acknowledgement goes once the application reads, detaches or has the outcome. The other end's voids for the last second or so of sets wait as long.

**Not chosen.** Joining the sets into larger blocks only moves the bound, as an order can have millions of periods.

**Test.** `test_lost_sets_wait_to_be_read_and_hold_the_link_back` in tests/client/test_late_readers.py.
