# Deleted logs went unnoticed

**Found by.** Model-run testing of the disks.

**How it showed.** A node with no archive yet started empty, and logged nothing.

**Cause.** `archive.db` was not taken as a sign of earlier use.

**Fix.** It is. Its version is now checked at every start, too.

**Cost.** None.

**Test.** `test_deleted_logs_are_noticed_with_no_archive_too` in tests/storage/test_failed_reads.py.
