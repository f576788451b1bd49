# An idle node kept its archives

**Found by.** Model-run testing of the disks.

**How it showed.** They were there after twice the retention time.

**Cause.** Only a checkpoint counted time, and one was due only after a change.

**Fix.** Time is counted every 2 s, and expired entries make a checkpoint due. The last file is removed too.

**Cost.** None.

**Test.** `test_an_idle_node_drops_its_archive` in tests/virtual/test_retention.py.
