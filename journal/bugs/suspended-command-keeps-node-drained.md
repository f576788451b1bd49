# An undo claimed to end the drain of a suspended command

**Found by.** An independent test of moves and drains.

**How it showed.** With a `restart` suspended, `drain --undo` said that the node admitted orders, and the node refused them.

**Cause.** A command's drain ends only with its connection, and `--undo` did not look at the node.

**Fix.** `--undo` now asks the node, and fails with the cause while it is drained. The drain itself is still open as a bug, and no fix was tried. If it lapsed, a resumed `restart`, `stop` or `restore` would stop a node that serves, so those must first learn to check again.

**Test.** `test_an_undo_succeeds_only_if_the_node_admits_orders`, and the expected failure after it, in tests/runtime/test_drains_of_commands.py.
