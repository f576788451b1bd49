# `start` refused a node whose disk's folder was gone

**Found by.** Model-run testing of the fixes to restores.

**How it showed.** After `stop b` and the deletion of `data/b`, `start b` said that b runs on another machine.

**Cause.** Only that folder counted as a sign that the node runs from here.

**Fix.** `start` makes the folder if it finds the hold that `stop` left.

**Cost.** None.

**Test.** `test_a_stopped_node_starts_with_its_disks_folder_gone` in tests/runtime/test_backups.py.
