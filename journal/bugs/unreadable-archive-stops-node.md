# One unreadable archive file stopped a node

**Found by.** Model-run testing of the disks.

**How it showed.** With EUCLEAN on one file, every start failed.

**Cause.** Only EIO and ENOENT counted as damage.

**Fix.** Any lasting failure to read an archive file is logged, and its orders are asked for again.

**Cost.** None.

**Test.** `test_an_archive_that_cannot_be_read_is_asked_for_again` in tests/storage/test_failed_reads.py.
