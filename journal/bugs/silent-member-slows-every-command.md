# Each command waited for a silent member of etcd several times

**Found by.** The check of lost hosts.

**How it showed.** With the first member paused, two phases of a rotation with eight exports took over two minutes.

**Cause.** A command makes several clients of etcd, and each began with the first member.

**Fix.** The clients of one process share what they know of failed members. A command waits once, for 5 s.

**Test.** `test_a_command_waits_for_a_silent_member_at_most_once` in tests/takeover/test_etcd_faults.py.
