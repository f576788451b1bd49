# `takeover restore` failed after an empty etcd got a snapshot

**Found by.** an independent test of etcd's faults

**How it showed.** The command found no host's version, however often it ran.

**Cause.** Each warden remembered that it had offered its version, to the etcd that was then replaced.

**Fix.** A notice beside each offer says that it is there, and the warden compares with that.

**Test.** `test_a_lost_host_is_no_health_and_stays_lost_when_etcd_is_restored` in tests/takeover/test_etcd_faults.py.
