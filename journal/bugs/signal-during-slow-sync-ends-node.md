# A signal during a slow sync ended the node

**Found by.** The suite, once, on a busy machine: `test_an_acknowledgement_waits_for_the_slow_disk`, with `b failed: [Errno 4] Interrupted system call`.

**How it showed.** A node that waits for its sync, as it stops or stands still for a backup, died if any signal came meanwhile. The supervisor asks for reports by a signal.

**Cause.** Python retries nearly every interrupted call, but not `os.eventfd_read`. The first guesses were `recvmmsg` and `posix_fallocate`.

**Fix.** `Syncer.finish` uses `os.read`. The only other `eventfd_read` runs when its descriptor is ready, so it never waits.

**Cost.** None.

**Test.** `test_a_signal_does_not_end_the_wait_for_a_slow_sync` in tests/runtime/test_slow_disk.py.
