# An undoing is refused behind an older drain (open)

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** A client that is not `steady` has been idle for 24 s, and sends `drain` to a paused node. Another operator undoes that a second later. The undoing gets `busy`, as if it were the older, and the node stays drained.

**Cause.** `DrainWishes.add` keeps only the latest possible date of a wish, which for an idle client is its arrival. Nothing doubts that date later.

**Why it is open.** It was found too late for a fix. The node could keep the earliest date too, and refuse only a wish that is surely older. That was not tried, as it only moves the doubt: a delayed drain could then beat an idle client's later undoing.

**Test.** `test_an_undoing_beats_an_older_drain_that_was_delayed_with_it` in tests/virtual/test_misdated_requests.py is a strict expected failure.
