# A conversion with no room kept the disk full

**Found by.** An independent test of upgrades, on real processes.

**How it showed.** Two nodes had no room to convert their archives, and a third link on that file system refused most orders as `disk_trouble`.

**Cause.** A failed conversion left its new files until its next attempt, which wrote them again.

**Fix.** It removes them at once. The step from format 4 converts only the log, and so needs no room.

**Test.** `test_a_conversion_that_has_no_room_gives_back_what_it_took` in tests/upgrade/test_interruptions.py.
