# The first folder backed up the former disk of a node that had moved

**Found by.** Model-run testing of the operator's tools.

**How it showed.** `backup` exited 0 with the disk from before the move, and `stop` said that a node which served was
stopped.

**Cause.** A folder that was not exported counted as every host's.

**Fix.** A node is not run from a folder whose supervisors are all for other hosts, nor if it answers at its address
without running there.

**Cost.** A command on a node that is down may first wait 2 s for that answer. With no supervisor and no answer, the
folder is still believed.

**Test.** `test_the_first_folder_does_not_back_up_or_stop_a_node_that_has_moved` in tests/runtime/test_moved_nodes.py.
