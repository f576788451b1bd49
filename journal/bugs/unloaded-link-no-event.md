# A link that a node had not loaded gave no event

**Found by.** Model-run testing of the monitoring.

**How it showed.** `/healthz` named it, and the events did not.

**Cause.** An end with no report was taken for a silent node, whose own event would say so.

**Fix.** Only a node that really is silent holds its links' events back: see events-wrong-after-pause.md.

**Cost.** None.

**Test.** `test_a_link_that_a_node_has_not_loaded_is_an_event` in tests/monitor/test_unknown.py.
