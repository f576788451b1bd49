# After a forced move, the node's neighbour is not taken over

**Found by.** an independent test of take-over

**How it showed.** The spare and `a`'s host were killed. `takeover setup --standby` named a new spare, and `move --from --force` put
`a` there. The link served. When `b`'s host was killed, `b` stayed down, and `status` said that the dead host must first hear of the
new standbys. 0.4.0 takes both nodes over by itself.

**Cause.** `untold_after` frees only the node that was moved. Its dead host becomes its standby, and so stays in the network, where the
neighbour's notice waits for it.

**Fix.** The notice and the wait [are gone](../start-without-etcd.md). A new standby takes both nodes over by itself again.

**Test.** tests/takeover/test_starts_without_etcd.py.
