# A damaged credential made `status` call a node dead

**Found by.** Model-run testing of the monitoring.

**How it showed.** It exited 3, the sign to restart the node.

**Cause.** Any error counted as no answer.

**Fix.** A credential that cannot be read is like one that is missing: the node is not asked, and naming it exits 2 with
the cause.

**Cost.** None.

**Test.** `test_a_damaged_credential_is_no_sign_of_a_dead_node` in tests/monitor/test_unknown.py.
