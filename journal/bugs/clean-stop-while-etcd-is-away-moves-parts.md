# A clean stop moved parts if etcd was away

**Found by.** an independent test of etcd's faults

**How it showed.** The node was taken over 6 s after the stop.

**Cause.** Only etcd was told of a clean stop.

**Fix.** If etcd does not answer, the warden says farewell in an answer to each host's last probe. They record the rest of its
minute in etcd.

**Test.** `test_a_clean_stop_counts_although_etcd_was_away` in tests/takeover/test_etcd_faults.py.
