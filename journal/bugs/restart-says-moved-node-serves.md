# A restart said that a node served while it was drained for a move

**Found by.** An independent test of moves and drains.

**How it showed.** Between `move` and the reload, `restart` said "serves again", and the node refused every order.

**Cause.** The command looked only for the file of a kept drain.

**Fix.** It asks the node, and names the move.

**Test.** `test_a_restart_says_that_a_node_stays_drained_for_its_move` in tests/runtime/test_drains_of_commands.py.
