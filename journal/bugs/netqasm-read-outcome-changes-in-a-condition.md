# An outcome that was read still changes in conditions and sums

**Found by.** An independent test of the last fixes to programs, on real processes.

**How it showed.** `m` was read as 1, and a 0 was then measured into the same entry through another future. `int(m)` stayed 1, as the manual says, but `m.if_eq(1)` was not taken and `total.add(m)` added 0. The condition does the same in 0.4.0.

**Cause.** Only Python's reads use the future's memo. An instruction loads the array's entry.

**Fix.** The future has two meanings here, so the subroutine fails at the load, with an error that says so. The check is an instruction, and so sees loops, posted subroutines and indexes as they run.
Refusing as the call is made was not built: it would refuse a loop that writes only the array's other entries. A future's kept value is also renewed by an instruction now, which replaces four patches.

The same reading showed that the SDK's `add` stores its operand back after the sum, so that `m.add(m)` changed nothing. The operand now goes through a register.

**Test.** `test_a_subroutine_fails_on_an_outcome_that_was_read_and_then_overwritten` and the test after it, in tests/netqasm/test_futures_and_rounds.py.
