# The move of a node of 0.4.0 never returned

**Found by.** An independent test of moves and drains.

**How it showed.** `move --timeout 3` still ran after 25 s, and kept the node drained and paused.

**Cause.** A node of 0.4.0 does not report its pause, and the loop that waited for that had no deadline.

**Fix.** 20916094 stopped waiting for that report. The loop now also sleeps between tries, and gives up 2 s after the timeout.

**Test.** `test_a_move_returns_if_its_node_reports_no_pause` in tests/runtime/test_drains_of_commands.py.
