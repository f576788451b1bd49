# New files and addresses for etcd never reached the hosts

**Found by.** A test on real processes.

**How it showed.** After a new certificate or user, `status` was `ok` until the former one was withdrawn and every host lost etcd. After a new address, even an export did not help.

**Cause.** No version named etcd's files. And a running host overwrote each exported `network.json` with its own at once.

**Fix.** The files have a random tag, which the version names and each host reports. A hash would have exposed the password to guessing. A host keeps a later export with other addresses, and takes only those from it until etcd brings the version.

**Cost.** New files for etcd make a version.

**Test.** tests/takeover/test_ways_to_etcd.py.
