# A store did not notice that it had gone back

**Found by.** Tests on real processes.

**How it showed.** After `pg_restore` under a running recorder, a `complete` bill had 15 of 315 orders, and a feed skipped 103 of 150. A backup that was copied over the file did the same. A restored store never listed the live windows. One flipped bit of the header stopped a store for good.

**Cause.** A recorder took an open connection, and an unchanged inode, for an unchanged store. Windows were sent only when they changed. A file that SQLite would only read did not count as damaged.

**Fix.** Each write checks that the store still has the last change that this writer saw, in the same run and the same tables (`records/continuity.py`). If not, the recorder opens it again, which begins a new run and rewinds the nodes. Each write to a file takes a stamp in its header, which ties the file to its log (`records/file_header.py`). A file with another stamp is marked as damaged, because closing it would fold the log in and hide the mix. A writer whose log has been deleted, or whose file has been emptied, folds its log into the file and opens it again. Readers had failed for good in those two cases. A clean stop empties the log. Each new connection is sent the links' windows.

The file's size and time of change were no use, as a restore or a backup may rightly empty the log too, and a killed recorder remembers neither.

**Cost.** Each transaction makes two to four more small queries, and each that writes to a file writes one more page.

**Test.** tests/records/test_going_back.py, tests/runtime/test_store_files.py, tests/virtual/test_backlogs.py and tests/runtime/test_recorder.py.
