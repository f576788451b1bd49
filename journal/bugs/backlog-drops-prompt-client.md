# A client was dropped for a backlog that it was reading

**Found by.** Model-run testing of the disks.

**How it showed.** A receiver that came back to 50 unsaved orders of 65,000 pairs was dropped over 30 times for leaving
output unread.

**Cause.** All that waited was written in one turn, which was over the connection's limit.

**Fix.** Pairs that were made before a client came go 131,072 at a time, each part after a `pong` has shown that the
last was read.

**Cost.** One round trip for each part. A client that ignores `ping`, against the protocol, gets only the first.

**Test.** `test_a_backlog_is_sent_as_fast_as_it_is_read` in tests/virtual/test_slow_readers.py.

**Tried.** [Bounding the backlog](slow-reader-stalls-node.md) was not enough, as that bound is for one link.
