# Without etcd, one dead host keeps its neighbour's host from starting

**Found by.** an independent test of take-over

**How it showed.** In the chain `a`, `b`, `c`, etcd and `c`'s host were killed, and `b`'s host restarted. The link `a:b` stayed down
until `trust-files`, although the spare ran and no standby had ever changed. The log named only etcd, and not the host that was
awaited. 0.4.0 starts at once.

**Cause.** [An earlier fix](restored-host-asks-only-a-former-standby.md) made a starting host ask its neighbours' hosts too, and
accepted this cost.

**Fix.** A host [asks only the standbys again](../start-without-etcd.md), and its log says why it waits, and for whom.

**Test.** tests/takeover/test_starts_without_etcd.py.
