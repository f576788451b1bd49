# Of two backups at once, one was torn

**Found by.** model-run testing of the operator's tools

**How it showed.** Both exited 0, and the second restored to an empty node.

**Cause.** The second relied on the first one's pause.

**Fix.** Commands on one node take turns. A copy counts only if the node confirms afterwards that it stood still
throughout, and if it opens as a ledger.

**Cost.** The check writes a scratch copy beside the backup.

**Test.** `test_a_copy_that_outlasts_the_pause_is_not_trusted`, and its neighbours in tests/runtime/test_backups.py.
