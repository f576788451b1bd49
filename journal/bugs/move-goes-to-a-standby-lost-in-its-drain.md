# A move goes to a standby that was lost during its drain

**Found by.** an independent test of take-over

**How it showed.** After a take-over, `move b` began to send the node back, and waited 10 s for a held qubit. The destination was
killed as that wait began. The command exited 0, and the link went down. No take-over can mend that within a minute of the last one.
0.4.0 does the same.

**Cause.** `move` checks the destination only before the drains. After them it checks etcd and the nodes again, but not the hosts.

**Fix.** It checks the destinations again there. A host that dies within its lease of the write still looks well, like one that dies
just after it. The command then fails, as [no copy is made](move-ends-before-the-copy.md).

**Test.** tests/takeover/test_destinations.py.
