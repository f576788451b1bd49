# A host that is cut off from etcd accepts a revoked token (partly open)

**Found by.** It was a known issue after the earlier fixes to moves and take-over.

**How it shows.** After `app remove`, the token works at that host until it reaches etcd or gets an export.

**Why no fix is possible for a whole cut.** In one run, a host reaches only its clients, since etcd and the other hosts are down. In the other, it is cut
off from them, and the operator removes an application. The host sees the same in both, and must serve on in the first.

**What does hold.** The removal is never confirmed for that host. If it has a lease or answers probes, the command fails and names it.
Otherwise the command names it as not answering. A host that still answers probes could be passed the version by another. That was not built,
as it would be a second way for versions to spread, also those that a restored etcd has given up.

**Test.** `test_a_removal_fails_while_a_running_host_has_not_heard_of_it` in tests/takeover/test_etcd_faults.py. For a host that has lost only etcd the bug is open, and an expected failure beside that test shows it.
