# A node that had moved and was stopped counted as down

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** A minute after `entlink stop` on its new host, `status` in the first folder called the node down.

**Cause.** The monitor took a leftover lock file for proof that the node ran from this folder, which had no hold for it.

**Fix.** A node notes its host in `run/` when it starts. The folder speaks for it only while that is still its host. Deleting the lock was no option, since it also shows that a part has run.

**Test.** `test_the_first_folder_expects_a_node_only_while_it_runs_from_there` in tests/runtime/test_moved_nodes.py.
