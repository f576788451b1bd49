# `rotate retire` shut out a running host that had lost only etcd

**Found by.** A test of the operator's commands on real processes.

**How it showed.** The command went ahead although that host lacked its export. The others then rejected its probes, and took its serving node over.

**Cause.** The check counted only the hosts that had a lease.

**Fix.** It also counts those that answer the others' probes.

**Test.** `test_nothing_is_retired_while_a_host_without_etcd_lacks_its_export` in tests/takeover/test_revoked_tokens.py.

**Cost.** A host that gets its export while it lacks etcd cannot report that, so `retire` waits until it reaches etcd.
