# A lost member of etcd started a storm of logins

**Found by.** A test on real processes.

**How it showed.** With a user and 30 hosts, most leases lapsed for tens of seconds after one member was lost.

**Cause.** Each process had a token for each member, gave a login 0.67 s, and tried again at once while etcd still worked on the last.

**Fix.** A process has one token, and shows it to the other members every 100 s so that they do not forget it. It logs in on one thread at a time, waits 10 s for that, and pauses for a random, growing time after a failure.

**Cost.** After a failed login, a host waits up to 8 s before it tries that member again.

**Test.** `test_a_change_of_member_needs_no_login` and its neighbours in tests/takeover/test_ways_to_etcd.py.
