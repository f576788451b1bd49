# Two restores in turn deleted the only copy of a link's history

**Found by.** model-run testing of the operator's tools

**How it showed.** `restore a; restore b` both exited 0, and thousands of fulfilled orders were `unknown`.

**Cause.** `restore` returned when the process had started, did not look for a catch-up, and deleted the old disk.

**Fix.** It waits for catch-ups before it replaces a disk, and for its own afterwards. The old files move to
`replaced-N`, and go only if every link has caught up whole from a peer that kept running. That also covers two machines
that restore at once, and stopped nodes, which no check beforehand can.

**Cost.** A restore needs room for both disks, and waits 5 s for a silent neighbour. A kept disk holds outcomes until
the operator deletes it.

**Test.** The first three tests in tests/runtime/test_backups.py.

**What else was tried.** Letting the node delete the old disk after its catch-up was dropped: two restored ends also
complete one.
