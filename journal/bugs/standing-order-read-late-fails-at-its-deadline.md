# A standing order that was read late failed at its deadline

**Found by.** An independent test of the client's fixes, on real processes.

**How it showed.** A requester left 1,200 sets unread and waited for the outcome, which was `deadline` at both ends.

**Cause.** The client [withheld its acknowledgement](late-standing-reader-is-never-told-of-pairs.md) until the outcome, and the outcome needs that acknowledgement.

**Fix.** It withholds only while more sets can come. Its timer for missed periods sends the acknowledgement if the link has paused.

**Test.** `test_unread_sets_are_acknowledged_once_the_last_period_is_past` in tests/client/test_late_readers.py.
