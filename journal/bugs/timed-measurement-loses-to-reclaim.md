# A timed measurement lost to the end of its hold

**Found by.** Model-run testing of the link.

**How it showed.** `measure(after_ms=90)` on a hold of 100 ms gave `None` if the node ran 20 ms late.

**Cause.** Alarms that were due rang in the order in which they had been set.

**Fix.** They ring in the order of their times. A release never overtakes an operation that waits for the device. The
device's own timer now allows for the latest T, so that a pair that was delivered just before its T has the same slack
as any other.

**Cost.** If a node dies, a qubit can stay taken for up to 200 ms longer.

**Test.** tests/virtual/test_held_qubits.py, `test_a_timed_measurement_goes_before_the_reclaim_in_a_node_that_is_late`.
