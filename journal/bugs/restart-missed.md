# The dashboard missed a restart between two polls

**Found by.** Model-run testing of the monitoring.

**How it showed.** If the node had only just started before the first.

**Cause.** Restarts were inferred from uptimes.

**Fix.** A report names the node's run.

**Cost.** None.

**Test.** `test_a_restart_is_an_event_however_long_ago_it_was` in tests/virtual/test_true_counts.py.
