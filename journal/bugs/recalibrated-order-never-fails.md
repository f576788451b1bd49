# An order beyond the new calibration stayed `running`

**Found by.** Model-run testing of the operator's tools.

**How it showed.** A detached key order for 0.9 stayed `running` on a link lowered to 0.85, and ended `unconfirmed`.

**Cause.** A new calibration replaced the node's whole `Link`, as in
[recalibration-takes-held-qubits](recalibration-takes-held-qubits.md). Both ends then counted as restarted, so their
orders were doubted.

**Fix.** The link is changed in place.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_an_order_with_no_holder_fails_if_it_is_out_of_reach`.
