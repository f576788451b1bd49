# A cancelled order was fulfilled after `restore`

**Found by.** Model-run testing of the fixes to `restore`.

**How it showed.** Both disks were lost, the empty nodes ran once, and one end was restored while both were stopped.

**Cause.** The other end had served the link, so it passed for a witness of the backup's orders.

**Fix.** When both have restarted, an end marks each open order that it gets only from a backup of another lineage, and tells the other so.

**Cost.** None.

**Test.** `test_a_history_that_began_apart_is_no_witness_for_a_backup` in tests/virtual/test_restores.py.

**What else was tried.** Marking them only across different origins missed a history that had forked from an earlier backup.
Marking them within one lineage too failed an order that had only been on its way to the other disk.
