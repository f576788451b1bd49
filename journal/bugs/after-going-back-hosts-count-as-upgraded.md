# Hosts that had gone back to 0.4.0 counted as upgraded

**Found by.** an independent test of the fixes to the network's files

**How it showed.** An application that was added before the second upgrade lost its orders at that upgrade. A namesake was not refused, and read the former application's outcomes.

**Cause.** Three places took the `secret_marks` of etcd's latest version as proof that no host ran 0.4.0. The marks stay when hosts go back.

**Fix.** For each node, the commands read its own host's report in etcd, which also covers a host that `upgrade --force` has left out. A rotation adds a second key only if a host reports that it can read one.

**Test.** `test_hosts_that_have_gone_back_do_not_count_as_upgraded` in tests/takeover/test_edits_before_upgrade.py.
