# A restore gave up on a hub that was just ending

**How it showed.** Once, on a starved machine, a test's `entlink restore` stopped a hub and then failed with "is in use by another process".

**Cause.** The command takes a node to have ended once its claim is gone, and then tried the disk's lock just once. But that lock lasts until the hub's last process has
closed its files. We read this from the code, and did not catch the race again.

**Fix.** A swap waits up to 2 s for the lock, as a hub's start already did.

**Test.** `test_a_swap_waits_for_the_lock_of_a_node_that_is_just_ending`, in tests/runtime/test_backups.py.
