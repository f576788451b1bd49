# A disk that had been slow was refused long after it recovered

**Found by.** Model-run testing of the disks.

**How it showed.** After syncs of 4 s, every order was refused as `disk_trouble` for 15 s more.

**Cause.** Refused orders make no sync, and an idle disk was timed again only after four times its last sync.

**Fix.** It waits half a second at most.

**Cost.** A disk whose syncs take over 125 ms is kept busier while its node is idle.

**Test.** `test_a_disk_that_was_very_slow_serves_a_second_after_its_last_slow_sync` in
tests/virtual/test_disk_trouble.py. The script that showed the bug first waited for a second with no sync, which no
longer comes, and was rerun without that wait.
