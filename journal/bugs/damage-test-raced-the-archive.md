# A test of damaged files sometimes damaged nothing

**Found by.** The test suite.

**How it showed.** `test_no_finished_order_is_lost[False]` failed now and then, as no damage was logged.

**Cause.** It went on as soon as an archive file existed. A checkpoint creates that file and syncs the folder before it
writes, so every flipped bit could land in `archive.db`.

**Fix.** The test waits until the file has contents.

**Cost.** None.

**Test.** tests/runtime/test_damaged_files.py.
