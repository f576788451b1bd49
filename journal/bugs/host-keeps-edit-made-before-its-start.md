# A host kept an edit that was made before its start

**Found by.** an independent test of etcd's faults

**How it showed.** It ran with another `retention_s`, and claimed etcd's version.

**Cause.** The warden compared only the revision.

**Fix.** The warden fetches the file from etcd at its start. A start without etcd still has only its own copy.

**Test.** `test_a_host_overwrites_an_edit_that_was_made_before_its_start` in tests/takeover/test_etcd_faults.py.
