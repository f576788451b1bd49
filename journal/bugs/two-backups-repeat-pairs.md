# A receiver was handed the same key twice

**Found by.** Model-run testing of the disks.

**How it showed.** Both nodes were restored from backups taken 300 orders earlier.

**Cause.** As in [old-disks-lose-verdict](old-disks-lose-verdict.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `test_clients_remember_an_order_that_two_old_disks_bring_back_much_later` in
tests/virtual/test_told_is_safe.py.
