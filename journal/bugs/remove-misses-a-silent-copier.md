# `remove` took a node from which a silent neighbour still copied

**Found by.** an independent test of the fixes to the network's files

**How it showed.** An emptied node was paused during its copy. `remove` of its neighbour succeeded, and fulfilled orders became `unknown`.

**Cause.** `remove` took only the copier's word.

**Fix.** The lender's report now tells of an open loan, also after its restart or on a full disk. The loan's note is now synced, so that `restore` finds it after a power cut.

**Cost.** The lender waits for one sync of a folder when a copy begins.

**Test.** `test_no_running_node_is_removed_while_a_silent_neighbour_needs_it` in tests/runtime/test_backups.py. No test cuts the power under a note.
