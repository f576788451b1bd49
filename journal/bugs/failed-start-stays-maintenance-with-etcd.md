# With etcd, a node whose start had failed stayed in maintenance

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** `status` in the first folder exited 0, although the node's host reported that nothing held the node.

**Cause.** The monitor believed the node's last word to its neighbours over etcd.

**Fix.** That word counts only while etcd has trouble, or is not used.

**Test.** `test_a_nodes_last_word_counts_only_while_etcd_cannot_show_whether_it_is_stopped` in tests/monitor/test_alerts.py.
