# Each of etcd's elections started the minute of rest afresh

**Found by.** an independent test of etcd's faults

**How it showed.** A lost host was taken over after 22 s, not 2 s.

**Cause.** A lease served as a timer, and a new leader gives every lease its whole time again.

**Fix.** Each warden times such a lease on its own clock, and revokes it.

**Test.** `test_the_wardens_end_a_rest_that_etcd_prolongs` and the test before it, in tests/takeover/test_etcd_faults.py.
