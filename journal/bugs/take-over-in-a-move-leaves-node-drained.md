# A take-over during a move left the successor drained

**Found by.** An independent test of moves and drains.

**How it showed.** A node's host was lost while `move` drained it. The command gave up, and the standby refused all orders from then on.

**Cause.** The command's client followed the node to its standby, and drained that until it had moved. The command then took the new incarnation for its own move, and undid nothing.

**Fix.** A move that fails ends that drain if its client now reaches a later incarnation. The former incarnation stays drained.

**Test.** `test_a_move_that_is_overtaken_leaves_the_successor_undrained` in tests/takeover/test_broken_off_commands.py.
