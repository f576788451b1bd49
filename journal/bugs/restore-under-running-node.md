# From another container, `restore` wiped a running node and `stop` stopped nothing

**Found by.** model-run testing of the operator's tools

**How it showed.** Both exited 0 while the node ran on, and outcomes were lost at its next restart.

**Cause.** A lock whose holder had no process ID here counted as free, and the disk's own lock was not taken.

**Fix.** Such a node counts as running, and is asked to stop at its socket. Files are swapped only under the disk's
lock.

**Cost.** None.

**Test.** `test_a_node_whose_process_id_is_hidden_is_stopped_all_the_same` and
`test_no_swap_happens_under_a_running_node` in tests/runtime/test_backups.py.
