# Two old disks revived a cancelled order, which was fulfilled

**Found by.** Model-run testing of the outcomes.

**How it showed.** Both applications had restarted too, so no client could recall the failure.

**Cause.** Nothing but the disks and the clients knew of it.

**Fix.** The lead and the station keep the failures that applications were told of, and remind each other. `entlink
restore` also marks a disk as old. If both are, open orders fail, and an heir hears `unconfirmed`. What is left needs
unmarked disks, and a restart of the station and both applications. Every process and disk is then as in a run where the
order never failed.

**Cost.** Open orders do not survive a restore of both ends.

**Test.** `test_the_station_recalls_a_failure_that_two_old_disks_lack` in tests/virtual/test_told_is_safe.py.

**What else was considered.** Telling an heir `failed` after two restores would contradict an order that had been
fulfilled.
