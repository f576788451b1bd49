# `restore` wiped a disk that was a mount point

**Found by.** model-run testing of the disks

**How it showed.** It deleted every file, and then failed to remove the folder.

**Cause.** The folder was removed before anything was written.

**Fix.** The new files are written inside it first, and swapped by renames that a start finishes if need be
(parts/disk_swap.py).

**Cost.** None.

**Test.** `test_a_swap_that_is_cut_short_anywhere_leaves_one_whole_disk_and_loses_neither` in
tests/runtime/test_backups.py.
