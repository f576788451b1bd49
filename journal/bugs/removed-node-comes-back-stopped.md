# A new node inherited a removed one's stop

**Found by.** an independent test of take-over

**How it showed.** With etcd, the new node never started.

**Cause.** Only `entlink reload` on a host dropped the holds of removed nodes, and with etcd nobody runs it there.

**Fix.** A reload and a new version both call `upkeep.drop_stale_holds`. It also drops those of a node that has moved away, which
used to stay stopped when it moved back.

**Test.** `test_a_new_node_does_not_inherit_the_stop_of_a_removed_one` in tests/takeover/test_etcd_faults.py.
