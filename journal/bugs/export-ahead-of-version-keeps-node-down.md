# An export that was ahead of its host's version kept a node down

**Found by.** an independent test of the operator's tools

**How it showed.** The host had lost etcd. After `app remove` and an export, its node could not start.

**Cause.** The host's version still named an application whose token the export lacked.

**Fix.** A missing secret now only puts its application or link out of reach. The host also reloads after an export for another
version, which revokes the token there.

**Test.** `test_an_export_that_is_ahead_of_its_hosts_version_revokes_a_token_and_stops_no_node` in
tests/takeover/test_etcd_faults.py.
