# A new calibration failed waiting stored orders

**Found by.** Model-run testing of the link.

**How it showed.** Both waiting orders failed as `handover_missed`, with pairs in doubt that were never made.

**Cause.** A new calibration replaced the node's whole `Link`, as in
[recalibration-takes-held-qubits](recalibration-takes-held-qubits.md). It forgot how far its grants had got, and so
did the station.

**Fix.** The link is changed in place. It fences its grants where they stand.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_waiting_stored_orders_have_no_pair_in_doubt`.
