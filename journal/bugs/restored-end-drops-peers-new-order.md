# A backup made its peer drop an order of a new history

**Found by.** Model-run testing of the fixes to `restore`.

**How it showed.** Both disks were lost, the empty nodes admitted a key order, and one end was restored while both were
stopped. The order and its unsaved outcomes were gone.

**Cause.** The backup's mark of what had expired was compared with a stamp from a history that began apart.

**Fix.** That mark counts only at a disk that descends from the other's history, and has the same origins. A disk that is behind also keeps an order that has
had pairs, as the link may have gone on from an older backup.

**Cost.** An expired order can come back as `unconfirmed`, from a disk that is older than a loss of both.

**Test.** `test_a_backup_of_a_lost_history_takes_no_order_from_the_new_one` and
`test_a_later_backup_brings_its_own_orders_to_a_link_that_went_on` in tests/virtual/test_restores.py.

**What else was tried.** Comparing only the origins left the same loss after a fork: both ends restored, and then one given
its replaced disk back.
