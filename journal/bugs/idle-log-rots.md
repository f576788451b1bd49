# An idle node never noticed damage to its log

**Found by.** The suite, once longer records moved a flipped bit into a checkpoint.

**How it showed.** The node ran on for 70 s, and then started empty, beside a peer that had lost its disk.

**Cause.** Only a change brings a checkpoint, and only a start reads the log.

**Fix.** An idle node reads its log once a minute, and writes a checkpoint if that is damaged.

**Cost.** One read a minute. The kernel's cache can hide damage that is only on the medium.

**Test.** `test_every_order_is_still_known[4-b-False]` in tests/virtual/test_damaged_disks.py.
