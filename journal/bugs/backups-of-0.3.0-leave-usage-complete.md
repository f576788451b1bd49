# Two backups without usage left it complete

**Found by.** An independent test of upgrades and restores.

**How it showed.** Both ends were restored from backups of 0.3.0. Usage had one order of six, and said `complete`.

**Cause.** Disks with no usage were taken for a new link, before the ends asked whether they had been restored.

**Fix.** They now record a gap if either disk has served the link or is a backup. Its start is not known, so it begins in 1970.

**Cost.** None.

**Test.** `test_two_backups_that_have_no_usage_leave_a_gap` in tests/virtual/test_usage_of_old_disks.py.
