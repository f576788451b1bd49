# A network with every node stopped counted as healthy

An independent test of the monitor stopped all three nodes of a network. `status` exited with 0, and /healthz gave 200.

**Cause.** The monitor asked whether every absence was planned before it asked whether any node answered.

**Fix.** A whole network is `down` if no node answers. One stopped node is still `maintenance`, and so is a folder that watches only some nodes. No alert fires.

**Test.** `test_a_network_whose_nodes_are_all_stopped_is_down_but_fires_none` in tests/monitor/test_alerts.py.
