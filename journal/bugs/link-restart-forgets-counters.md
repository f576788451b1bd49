# A new calibration emptied a link's counters

**Found by.** Model-run testing of the monitoring.

**How it showed.** After `apply`, the counters were 0 and the refusals gone, though no node had restarted.

**Cause.** A new calibration replaced the node's whole `Link`, as in
[recalibration-takes-held-qubits](recalibration-takes-held-qubits.md). Its tally was new too.

**Fix.** The link is changed in place.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_the_counters_go_on`.
