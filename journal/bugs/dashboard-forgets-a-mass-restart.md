# The page's heading forgot a mass restart

**Found by.** an independent test of the operator's tools

**How it showed.** After 100 of 200 nodes were killed, the heading counted 15 to 58 restarts, and soon none. By reading, it also stayed green while etcd was down, and the legend lacked `other_release`.

**Cause.** The page counted restarts in the list of the last 500 events, which the links' events filled.

**Fix.** The dashboard keeps five minutes of restarts and stalls apart, and sends their counts. The heading names trouble with etcd and hosts that missed an upgrade.

**Test.** The last tests in tests/monitor/test_short_outages.py and test_page.py.
