# Without etcd, one dead host keeps its neighbour's host from starting

**Found by.** an independent test of take-over

**How it showed.** In the chain `a`, `b`, `c`, etcd and `c`'s host were killed, and `b`'s host restarted. The link `a:b` stayed down
until `trust-files`, although the spare ran and no standby had ever changed. The log named only etcd, and not the host that was
awaited. 0.4.0 starts at once.

**Cause.** [An earlier fix](restored-host-asks-only-a-former-standby.md) made a starting host ask its neighbours' hosts too, and
accepted this cost.

**Still open.** No fix has been tried. A restored folder cannot show that the standbys never changed. So the former rule needs the
former standby to have heard of each change, which that fix turned down. The log could at least name the awaited hosts.

**Test.** An expected failure in tests/takeover/test_open_standbys.py.
