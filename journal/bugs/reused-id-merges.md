# An ID that was used again merged with its old order

**Found by.** Model-run testing of the disks.

**How it showed.** With no fault, the requester got 100 pairs and `failed`, the receiver none, and the two nodes'
look-ups disagreed.

**Cause.** Records were merged by name. The lead had dropped the old order, and the follower had not.

**Fix.** An order is its link, name and opening stamp. A record replaces a namesake, and never merges with it.

**Cost.** None.

**Test.** `test_a_new_order_inherits_nothing_from_an_archived_namesake` in tests/link/test_broken_catch_ups.py.
