# A client was dropped for a backlog that it was reading

**Found by.** Model-run testing of the disks.

**How it showed.** A receiver that came back to 50 unsaved orders of 65,000 pairs was dropped over 30 times for leaving
output unread.

**Cause.** All that waited was written in one turn, which was over the connection's limit.

**Fix.** [The backlog is bounded](bug-slow-reader-stalls-node.md) at about a fifth of that limit for each link.

**Cost.** None.

**Test.** `test_a_receivers_unsaved_pairs_are_bounded_until_it_saves_them` in tests/virtual/test_slow_readers.py.
