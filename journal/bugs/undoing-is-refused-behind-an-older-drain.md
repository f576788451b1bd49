# An undoing is refused behind an older drain

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it showed.** A client that is not `steady` has been idle for 24 s, and sends `drain` to a paused node. Another operator undoes that a second later. The undoing gets `busy`, as if it were the older, and the node stays drained.

**Cause.** `DrainWishes.add` keeps only the latest possible date of a wish, which for an idle client is its arrival. Nothing doubts that date later.

**Fix.** A drain that is either late or from a slewed clock now waits for a `pong`, as one already did that another operator's wish contested. The `pong` dates it to within a fraction of its own delay, however long the client was idle.

**Cost.** Such a drain takes one more round trip, and is dropped if its client hangs up first. Nothing changes for a steady clock.

**Option that lost.** Refusing only a wish that is surely older moves the doubt: a delayed drain could then beat an idle client's later undoing.

**Test.** `test_an_undoing_beats_an_older_drain_that_was_delayed_with_it` in tests/virtual/test_misdated_requests.py was a strict expected failure before the fix.
