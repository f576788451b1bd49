# An interrupted backup left a copy of the disk

**Found by.** an independent test of the operator's tools

**How it showed.** SIGTERM left a hidden folder beside the backup, which no repeat removed. A failed write left a draft.

**Cause.** Signals were handled only while the disk was read, and nothing swept that folder.

**Fix.** All that is unfinished lies in one folder, named after its writer and its node. It is deleted on any exit, and the node's next backup there deletes those of killed writers.

**Test.** `test_a_backup_leaves_nothing_of_a_failed_or_a_killed_one` in tests/runtime/test_backups.py.

**Not chosen.** With the node's lock held throughout, the folder could have had a fixed name. But a hung backup volume would then block `stop` and `restart`.
