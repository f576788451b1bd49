# A full disk was reported as a link that is down

**Found by.** Model-run testing of the disks.

**How it showed.** After a restart on a full disk, every refusal was `link_down` or `catching_up`.

**Cause.** The disk was looked at last, and a catch-up cannot end without a sync. Only a follower told its peer, and was
heeded only once the link served.

**Fix.** Each end tells the other of its disk in a message that needs no sync, and either's trouble comes first. The
order that meets the trouble may have been admitted, so it keeps `link_down`, with the cause `disk`.

**Cost.** None.

**Test.** `test_a_full_disk` in tests/virtual/test_disk_trouble.py.
