# A node wrote on into a log that had been deleted

**Found by.** An independent test of the core, on real processes.

**How it showed.** The spare, all-zero log was deleted under a running node. The node logged nothing and stopped cleanly. Its next start found no checkpoint, and 1,000 unsaved results were lost.

**Cause.** Each log was opened once. The next checkpoint went to the unlinked file, and then zeroed the only real log.

**Fix.** After its flush, every write checks that the file's name still leads to that file, and that nobody has shortened it. Housekeeping checks the logs, the lock and the archive's last file every 2 s,
and the sizes of the other archive files once a minute. A checkpoint opens the idle log anew if it must, and a stop reads the log back.

**What we did not use.** Opening the current log anew as well. If the checkpoint then failed, later syncs would succeed into a file with no checkpoint.

**Cost.** One `stat` for each sync.

**Test.** tests/storage/test_lost_files.py. The seed search deletes no files, as its disks have no names apart from their contents.
