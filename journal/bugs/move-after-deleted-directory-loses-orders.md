# A move soon after a deleted directory lost the archive

**Found by** an independent test of the fix for deleted logs.

**How it showed.** Node a's directory was deleted, and b was moved 6 s later without `--force`. Neither end then had the archived orders.

**Cause.** The ledger looked at its closed archive files only once a minute, and vouched for them meanwhile.

**Fix.** Each round of housekeeping lists the directory. The archive is checked at once if any name has gone, or the log is damaged. Checking only after a lost log, as first proposed, would miss an archive file that is deleted alone. The cost is one `listdir` a round and a checkpoint.

**Test.** `test_a_deleted_archive_file_is_missed_at_once`.

**Not changed.** A closed archive file that is shortened in place is still found only within a minute, and a deleted usage file only when it is read or at a catch-up.
