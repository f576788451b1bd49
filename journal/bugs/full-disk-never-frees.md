# A disk that was full of expired orders stayed full

**Found by.** Model-run testing of the disks.

**How it showed.** A node refused every order 40 s after all its archives had expired.

**Cause.** Only a checkpoint that succeeded removed files, and none was tried while syncs failed.

**Fix.** One is tried every 2 s during disk trouble, and removes expired files even if it fails.

**Cost.** A crash just then leaves files missing, which the start takes for damage and asks its peers about.

**Test.** `test_a_disk_that_is_full_of_expired_orders_frees_itself` in tests/virtual/test_retention.py.
