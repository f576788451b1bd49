# A restart trusted pages that a failed sync had never written

**Found by.** Model-run testing of the disks.

**How it showed.** A node's syncs failed for a moment, and it was restarted. It fulfilled an order, and then the power failed. Its log
was damaged in the middle, so it dropped the order. With the other end's disk lost too, the look-up said `unknown`.

**Cause.** After a failed sync, Linux marks the pages clean. They can be read, but no later sync writes them. A start read them, and only
flushed the file. The simulated disk kept such pages dirty, so no test could see it.

**Fix.** A start writes the current log over itself, and then zeroes the whole idle log, whatever the cache shows of it. If that fails, the
node still starts, and each sync or checkpoint tries it first. The simulated disk now strands the pages of a failed flush.

The other files need nothing. A log names only the part of the archive whose sync succeeded, and a failed append is written again in full.
A listing has a checksum and is only a cache. The stub that names the format is written again if it is lost.

**Cost.** A start writes both logs, usually 128 KiB to 1 MiB, and syncs no more often than before.

**Test.** tests/storage/test_failed_syncs.py. Seven of its cases fail without the fix.

**What else was considered.** A fresh checkpoint in the idle log is the obvious way to write the log afresh. But if the failed write was
itself a checkpoint, the idle log has the only one that is really on the disk, and a power cut during the start would lose both.

**What went wrong.** The first version dropped the recovered bytes once it had written them. If erasing the idle log then failed, the retry
wrote zeros over the current log. The random test caught that in 35 of its 40 seeds.
