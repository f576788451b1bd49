# A guessed timetable made a fulfilled standing order `failed`

**Found by.** Tracing the open seed `drains` 600045007, which failed in 37 of 300 lives.

**How it showed.** The seed showed only `unconfirmed` beside a running holder. The test of its cause showed worse: with the holder gone, look-ups said
`failed` of an order that had been fulfilled. It takes two old disks, and a station that moves to a machine whose clock is behind.

**Cause.** A last period that has yet to start proves that old disks hide no fulfilment. On a new clock the timetable is only a guess. One caller of
`has_periods_left` knew that, but the two that judge a returning client did not. So the receiver's return left a false proof in the record.

**Fix.** `has_periods_left` itself says no while the deadline is a guess. The other readers of `expires` that decide an outcome already tested its uncertainty.

**What failed.** The first test rebooted the station with its wall clock set back, and passed without the fix, as the link's clock did not go back then. It took a move.

**Test.** tests/virtual/test_guessed_timetables.py. Seven of its eight cases fail without the fix. It was not repeated on real processes.
