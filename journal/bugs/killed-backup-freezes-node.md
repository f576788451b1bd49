# A killed backup left its node paused

**Found by.** model-run testing of the operator's tools

**How it showed.** After SIGKILL of `backup`, no command could bring the node back.

**Cause.** Only the command sent SIGCONT, and `stop` sent only SIGTERM.

**Fix.** The node stands still by itself, for as long as the command's connection lasts and no longer than its time-out.
`stop` continues a paused node, and kills one that hangs.

**Cost.** A node that someone has paused by a signal cannot be backed up.

**Test.** `test_a_node_stands_still_only_while_the_backup_lives` and `test_a_paused_node_can_be_stopped` in
tests/runtime/test_backups.py.
