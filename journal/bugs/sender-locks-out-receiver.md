# One sender could lock all others out of a receiver

**Found by.** Model-run testing of an earlier fix.

**How it showed.** 256 cancelled measured orders to a receiver that read only stored ones had every sender refused for
the retention time.

**Cause.** [The mend for slow readers](slow-reader-fills-link.md) charged a backlog to its receiver alone, though a
sender can make one.

**Fix.** A receiver's backlog bars only the senders that have a part in it. The refusal has a retry time.

**Cost.** Each further sender can add about one order to a full backlog.

**Test.** `test_what_one_sender_leaves_with_a_receiver_does_not_bar_another` in tests/virtual/test_slow_readers.py.
