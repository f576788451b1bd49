# Orders for which the archive had no room never expired

**Found by.** Model-run testing of an earlier fix.

**How it showed.** With a few hundred kilobytes free, a node stayed in `disk_trouble` for good.

**Cause.** [A checkpoint that cannot archive](failed-checkpoint-keeps-space.md) carries its entries in the log,
where nothing timed them.

**Fix.** They expire there too, counted from the first checkpoint that carried them.

**Cost.** A restart begins that count again.

**Test.** tests/storage/test_no_room.py.
