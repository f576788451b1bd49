# A new driver gave an order its whole deadline again

**Found by.** Model-run testing of the operator's tools.

**How it showed.** After `driver use`, a key order with a deadline of 15 s was fulfilled at 19 s.

**Cause.** A new calibration replaced the node's whole `Link`, as in
[recalibration-takes-held-qubits](recalibration-takes-held-qubits.md). So did a new driver. The deadline on the
node's own clock was not copied, and the link's clock was new.

**Fix.** The link is changed in place.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_a_deadline_outlives_new_hardware_with_a_new_clock`.
