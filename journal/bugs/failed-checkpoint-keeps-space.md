# A node's own logs kept its disk full

**Found by.** Model-run testing of the disks.

**How it showed.** Long after a slow reader had saved everything, the outcomes were on disk and orders were refused.

**Cause.** A failed checkpoint kept the space that it had taken, and later ones had to append to the archive first.

**Fix.** A failed checkpoint gives its space back. One that cannot archive carries the entries in the log. The idle log
is kept as long as the other, so there is room to write it.

**Cost.** The logs take up to twice the space.

**Test.** `test_so_does_one_that_is_full_of_outcomes_once_they_are_saved` in tests/virtual/test_retention.py.

**Tried.** With only a fixed reserve for the idle log, one volume size in three still stuck, as the other log had taken
the rest.
