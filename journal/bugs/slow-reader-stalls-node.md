# One reader's backlog stalled its node

**Found by.** Model-run testing of the disks.

**How it showed.** With 150 unacknowledged orders of 65,000 pairs, a node stood still for over a second at each
checkpoint.

**Cause.** The window bounded each order, and nothing bounded an application. A checkpoint writes every unacknowledged
pair.

**Fix.** An application with 262,144 unacknowledged pairs on a link gets no new measured order there until it has saved
some.

**Cost.** Orders that are already running keep their windows, and many slow applications add up. Writing each batch only
once, outside the checkpoint, would mend that. A measured order's budget rose
by 1,000 bytecodes.

**Test.** `test_a_receivers_unsaved_pairs_are_bounded_until_it_saves_them` and the last in
tests/virtual/test_slow_readers.py.

**Tried.** One window for all of an application's running orders was rejected: a program that saves each key at its end
would stall once it had five at a time.
