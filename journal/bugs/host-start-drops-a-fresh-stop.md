# A host's start dropped a fresh stop

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** A node that had moved to a host while that was off ran, although it had been stopped there since.

**Cause.** The host took every hold for one from before the move.

**Fix.** `stop` writes the node's incarnation and date into the hold, and a host keeps a hold that has the present ones.

**Test.** `test_a_node_that_came_while_its_host_was_off_keeps_a_stop_made_since` in tests/takeover/test_etcd_faults.py.
