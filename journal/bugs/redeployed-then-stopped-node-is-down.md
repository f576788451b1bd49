# A stopped node counted as down where it had once been tried

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** The first folder's `status` said `degraded` for a node that was stopped in an exported folder.

**Cause.** The first folder still recorded that the node ran from there.

**Fix.** `entlink export` deletes that record for the host's nodes, unless something runs from the folder.

**Test.** `test_the_first_folder_expects_no_node_that_was_only_tried_there` in tests/runtime/test_moved_nodes.py.
