# A move held a long order still while it waited for a short one

**Found by.** An independent test of the fixes to outcomes.

**How it showed.** An order with 3 s to spare failed during a move.

**Cause.** The move paused long orders at the start of its drain.

**Fix.** It pauses them once all else has finished. If several nodes move at once, the first still stays paused while the others drain.

**Test.** `test_a_move_that_is_killed_leaves_no_drain` checks that nothing is paused behind a held qubit, in tests/runtime/test_drains_of_commands.py.
