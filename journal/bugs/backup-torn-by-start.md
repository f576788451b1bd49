# A node that started during its backup tore it

**Found by.** model-run testing of the disks

**How it showed.** The copy had no checkpoint, and both `backup` and `restore` accepted it.

**Cause.** `backup` looked once for a process, and took no lock.

**Fix.** It holds the disk's lock, or asks its holder. Both commands open a copy as a ledger.

**Cost.** A start during the backup fails, and is left to `up` or systemd to repeat.

**Test.** `test_no_node_starts_under_a_backup` and `test_a_copy_without_a_checkpoint_is_neither_written_nor_restored` in
tests/runtime/test_backups.py.
