# `usage` billed from a replaced node

**Found by.** an independent test of etcd's faults

**How it showed.** It said `complete` with 1 order of 10.

**Cause.** The command took the quicker of the node's two hosts, and never asked etcd which incarnation is current.

**Fix.** The client now hears both hosts. The command also fetches the latest version, and takes no figures from an earlier
incarnation, so it asks the link's other end.

**What is left.** An operator who reaches neither etcd nor the successor cannot learn of the take-over.

**Test.** `test_no_figures_are_taken_from_a_process_that_has_been_replaced` in tests/takeover/test_usage.py.
