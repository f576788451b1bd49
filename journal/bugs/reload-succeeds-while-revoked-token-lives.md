# An edit succeeded while a host that had lost etcd kept a revoked token

**Found by.** an independent test of the operator's tools

**How it showed.** `app remove` exited 0 and called the host "not running". The application logged in there.

**Cause.** A host without a lease was taken for a stopped one.

**Fix.** The command fails if such a host answers any other's probes. It says of the rest only that they do not answer.

**What is left.** The token works on that host until it reaches etcd again, or gets an export.

**Test.** `test_an_edit_fails_while_a_host_that_has_lost_only_etcd_serves_on` in tests/takeover/test_etcd_faults.py.
