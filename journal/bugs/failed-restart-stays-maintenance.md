# A node that could not start again counted as planned work for good

An independent test of the monitor ran `entlink restart` on a node that then refused its own files. Minutes later the health was still `maintenance`, and no alert was pending.

**Cause.** A drained node's farewell to its neighbours had no age, and did not say whether the node was meant to stay away.

**Fix.** A farewell excuses an absence for a minute. Only the mark that `stop` or `restore` leaves excuses it for longer, and the farewell now says whether that mark exists.
The node's own folder knows better than the farewell: once the mark is gone there, only the minute counts.

A limit on every farewell would have been simpler. It lost, because a node that `stop` keeps stopped would fire `NodeDown` when it is watched from another host without etcd.
Such a watcher still cannot see that a later `start` has failed, as no message tells it. The command's own exit status and the node's own host do show that.

**Tests.** `test_a_neighbour_remembers_whether_a_drained_node_left_or_crashed` in tests/monitor/test_roll_call.py, and `test_a_stopped_node_that_fails_to_start_again_fires` in tests/monitor/test_alerts.py.
