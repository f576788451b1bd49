# A deleted file of usage was noticed late

**Found by** a reading of the fix for deleted files.

**How it showed.** A `usage-N` file was deleted under a running node, and the peer later lost its disk. Those days' usage was gone, although the node had had time to fetch it.

**Cause.** The ledger's check of its files looked only at the log and the archive.

**Fix.** It checks the shelf too, logs the loss, and has the links concerned catch up. A deleted file is noticed within a second or two, and a shortened one within a minute.

**Test.** `test_a_deleted_file_of_usage_is_mended_before_anyone_reads_it` in tests/virtual/test_usage.py.
