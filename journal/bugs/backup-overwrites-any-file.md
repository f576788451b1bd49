# `backup` overwrote any file that it was given

**Found by.** Trying a lead from model-run testing of the operator's tools.

**How it showed.** It replaced `network.json`, a secret or another node's log with a zip file, and exited 0.

**Cause.** Only the node's own disk was guarded.

**Fix.** It replaces only an empty file, or an earlier backup of the same node.

**Cost.** One name can no longer be used for the backups of several nodes in turn.

**Test.** `test_a_backup_replaces_only_an_earlier_one_of_the_same_node` in tests/runtime/test_backups.py.
