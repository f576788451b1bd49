# A plain drain made a waiting move go ahead

**Found by.** An independent test of the operator's commands.

**How it showed.** `move` waited for 1,500 unsaved pairs. An `entlink drain` in another terminal let it finish, and the pairs were lost.

**Cause.** The plain drain ended the pause, and a node that did not pause reported no unsaved outcomes.

**Fix.** A node always counts them, and reports its pause. The commands keep a pause that they find, and `move` asks again if its own has gone.

**Cost.** None.

**Test.** `test_a_drain_keeps_a_moves_pause_and_a_move_that_gives_up_ends_it` in tests/runtime/test_moves.py.
