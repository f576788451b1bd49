# A slow disk was reported as a link that is down

**Found by.** Model-run testing of the disks.

**How it showed.** With syncs of 1.2 s, every order was refused as `link_down`, with no cause.

**Cause.** An idle node synced on its own thread, and so seemed silent. Only a failed sync counted as disk trouble.

**Fix.** After a sync of over 20 ms the next runs on another thread. [Both ends know](full-disk-wrong-reason.md) of
a slow disk, and refuse as `disk_trouble` while its syncs outlast an order's time to be answered.

**Cost.** A checkpoint still blocks the node.

**Test.** `test_a_slow_disk` in tests/virtual/test_disk_trouble.py.
