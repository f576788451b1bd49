# An outcome that was read still changes in conditions and sums

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** `m` was read as 1, and a 0 was then measured into the same entry through another future. `int(m)` stayed 1, as the manual says, but `m.if_eq(1)` was not taken and `total.add(m)` added 0. The condition does the same in 0.4.0.

**Cause.** Only Python's reads use the future's memo. An instruction loads the array's entry.

**Still open.** No fix has been tried. An instruction could take the memo's value while no write to that future is pending.

**Test.** `test_an_outcome_that_was_read_stays_in_conditions_and_sums` in tests/netqasm/test_open_futures.py is a strict expected failure, with a control.
