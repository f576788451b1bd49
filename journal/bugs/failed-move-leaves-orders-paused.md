# A move that gave up left measured orders paused

**Found by.** An independent test of the operator's commands.

**How it showed.** `move` timed out on a node that was drained already, or got SIGHUP. A key order then stood still until its deadline.

**Cause.** The command undid nothing if the node had been drained before, and tidied up only on Ctrl-C.

**Fix.** A move that fails always ends its pause, and keeps only the drain that it found. It tidies up on SIGTERM and SIGHUP too. After SIGKILL, `entlink drain --undo` is still needed.

**Cost.** None.

**Test.** `test_a_drain_keeps_a_moves_pause_and_a_move_that_gives_up_ends_it` in tests/runtime/test_moves.py.
