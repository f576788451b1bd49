# A new node inherited a stop on a host that had been off

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** A stopped node was removed and added again while its host was off. The new node stayed stopped.

**Cause.** The warden compared etcd's version with the folder's network file, which the export had already replaced.

**Fix.** It compares with the last version that it has taken on itself, in `versions/`. A node that arrives while the host is off now gets its holds in the same way.

**Test.** `test_a_new_node_inherits_no_stop_on_a_host_that_was_off` in tests/takeover/test_etcd_faults.py.
