# The processors refused reloads once they had another standby

**Found by.** A test of real processes against the manual.

**How it showed.** After `entlink takeover setup --standby`, each reload on their host failed, and asked for a restart.

**Cause.** The process compared its whole entry with the one that it had started with.

**Fix.** The comparison leaves out the standby.

**Cost.** None.

**Test.** tests/takeover/test_etcd.py.
