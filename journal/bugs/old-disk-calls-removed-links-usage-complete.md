# An old disk called a removed link's usage complete

**Found by.** An independent test of upgrades and restores.

**How it showed.** One end had an old disk, and the other was stopped. After the retention time, one order of six was `complete`.

**Cause.** One flag said both that look-ups may be answered and that the disk has every order. A timer set it, though usage outlasts the retention time.

**Fix.** The disk records whether only the timer has set the flag. Usage then stays `unverified` until the ends have met.

**Cost.** None.

**Test.** `test_waiting_out_the_retention_time_does_not_verify_an_old_disk` in tests/virtual/test_usage_of_old_disks.py.
