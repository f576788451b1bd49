# An `app add` before the upgrade's restart blocked every reload

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** Without etcd, running 0.4.0 parts could not read the file after an `app add`, so a revoked token lived on.

**Cause.** Only the versions in etcd left the generations out.

**Fix.** At first `app add` asked the nodes, and refused if one ran 0.4.0. That missed silent nodes and `entlink apply`. In [the present design](../application-generations.md) the generations have a file of their own, which 0.4.0 never reads.

**Test.** `test_no_file_gets_generations_that_a_running_node_cannot_read` in tests/runtime/test_generations.py.
