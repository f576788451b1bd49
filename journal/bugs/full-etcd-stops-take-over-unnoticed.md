# A full etcd stopped take-over unnoticed

**Found by.** an independent test of take-over

**How it showed.** `status` showed no trouble, and said that a dead host still answered probes.

**Cause.** Reads and renewals work under etcd's alarm, and `status` only read.

**Fix.** `status` asks for etcd's alarms, and under one gives no reason from the hosts' reports, which are stale.

**Test.** `test_a_full_etcd_is_named_and_an_edit_says_what_it_has_left` in tests/takeover/test_etcd_faults.py.
