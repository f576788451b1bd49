# A disk with no room kills the station with SIGBUS

**Found by.** A reading of the simulator's store.

**How it showed.** The station saved nature through a shared mapping of a file. If the file system has no block for a page that is written,
Linux ends the process with SIGBUS, and no log says why. We had no copy-on-write file system to fill. A truncated file has no blocks either, and gave that signal at the first save.

**Cause.** `posix_fallocate` reserves blocks only where a file is overwritten in place.

**Fix.** The store writes to the file. A failure is then an `OSError` that names the file, and the station logs it and stops.
It must stop, since a station that served on could come back with an earlier nature than its nodes have seen.

**Cost.** A save of 200 remembered operations takes 24 µs on ext4, where it took 18.

**What we rejected.** A `memfd` for the virtual cluster's stores would have let both kinds use `pwrite`, but takes a descriptor for each of a metro's 1,200 links.

**Test.** `test_a_disk_that_has_no_room_for_a_snapshot_is_named` in tests/simulator/test_recovery.py.
