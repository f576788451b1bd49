# An error on the sync thread wedged the node

**Found by.** A review of release 0.4.0's code.

**How it showed.** After a planted `MemoryError`, the node never synced again, and could not stop.

**Cause.** The thread caught only `DiskError`, and died of anything else.

**Fix.** A side thread passes every error to the loop, where it ends the process like any other.

**Test.** tests/runtime/test_side_thread.py.
