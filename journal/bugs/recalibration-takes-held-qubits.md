# A new calibration took delivered qubits away

**Found by.** Model-run testing of the operator's tools.

**How it showed.** After `apply` changed a link's `km`, `measure` gave `None` 3 s into a hold of 10 s.

**Cause.** A node met a new calibration by building a new `Link` and copying a chosen few things into it. Holds were not
among them, so the next epoch reset their halves.

**Fix.** Nothing is copied any more. `End.configure` changes the link in place and ends its epoch, as a station's
restart does. Only the policy is made anew, as its kind depends on the calibration, and it inherits the holds. The
example driver keeps its halves too. The audit no longer takes a new calibration for a restart.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_held_qubits_stay_held_and_counted`.
