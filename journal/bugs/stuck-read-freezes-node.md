# A read that never returned froze its node

**Found by.** A reading of the fix for syncs that hang.

**How it showed.** The node looked paused, and nothing named its disk. A named pipe in place of an archive's file has that effect on the next look-up.

**Cause.** The event loop's own thread read the archive and the log.

**Fix.** Once a node has started, its loop reads only what the kernel has cached, with `RWF_NOWAIT`. A thread does any other read, and the loop waits 1 s for it.
After that the file counts as unreadable until the read ends, so the peers send its orders again. The log and `entlink status` name the file.
On real processes the first look-up said `catching_up` after 1.0 s. A second later it said `fulfilled`, and the link served.
`entlink status` then still called the link down, so it now takes the link's own word for that.

**Not chosen.** With every read as a job of the thread that syncs, look-ups, repeats and catch-ups would all have to wait and resume.

**Cost.** A read that is not cached starts a thread, and so does every read on a file system without `RWF_NOWAIT`. A read that really takes over 1 s costs a catch-up.
An independent test found that sending 12,000 orders from tmpfs took about 4 s of CPU, against 0.6 s before. The loop now reads tmpfs itself, and one run took 0.86 s. Other file systems without that flag were not measured.
That test also saw a look-up call intact records "damaged or gone" while both nodes' reads stalled. A node does not know why its peer lacks a record, so it now says that they "cannot be read".

**What is left.** The loop still opens, lists and examines its files itself. A local file system answers that from memory as a rule, but a dead network file system does not. A start also waits for its reads.

**Test.** tests/storage/test_stuck_reads.py, and tests/runtime/test_stuck_disks.py for a real node. The second has an expected failure for a start.
