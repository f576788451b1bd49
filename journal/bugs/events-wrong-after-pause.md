# A link went "down" after the pause had ended

**Found by.** Model-run testing of the monitoring.

**How it showed.** The event came after its node's `serving`.

**Cause.** The link was judged from a neighbour's reading that was taken during the pause.

**Fix.** A link's change is told only when both ends were asked after both were last known to run.

**Cost.** None.

**Test.** `test_a_pause_is_its_node_s_event_and_nothing_goes_down_after_it` in tests/monitor/test_unknown.py.
