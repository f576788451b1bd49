# `backup` replaced another network's backup

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** The two nodes had one name.

**Cause.** Only the file's label was checked.

**Fix.** The earlier backup is opened, and must name this network or none.

**Cost.** Replacing a backup reads it first.

**Test.** `test_a_backup_does_not_replace_another_networks` in tests/runtime/test_backups.py.
