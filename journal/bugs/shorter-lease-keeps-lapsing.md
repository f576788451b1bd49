# A shortened lease kept lapsing

**Found by.** an independent test of etcd's faults

**How it showed.** After `lease_s` went from 3600 to 2, `status` called sound hosts lost.

**Cause.** The time of the next renewal had been worked out from the former lease.

**Fix.** The warden keeps the time of the last renewal instead.

**Test.** `test_a_lease_that_is_shortened_is_renewed_in_time` in tests/takeover/test_etcd_faults.py.
