# New standbys kept nodes from returning to their disks

**Found by.** an independent test of etcd's faults

**How it showed.** A link waited for good, while `status` said to wait for hosts that ran.

**Cause.** A node returns only to its standby, but the advice went by the host that it was taken from.

**Fix.** Both now use `Network.way_back`. `takeover setup --standby` refuses while a link waits for a return.

**Test.** `test_standbys_stay_while_a_link_waits_for_its_nodes_to_return` in tests/takeover/test_etcd_faults.py.
