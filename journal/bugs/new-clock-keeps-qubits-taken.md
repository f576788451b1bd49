# Qubits counted as taken after the link's clock went back

**Found by.** Model-run testing of the link.

**How it showed.** An idle link refused a set of 3 for want of qubits, with a retry in 57 years.

**Cause.** The lead kept the reset times of left-over halves from the earlier clock.

**Fix.** It notes which clock those times are on, and drops them with it.

**Cost.** None.

**Test.** tests/virtual/test_new_calibration.py, `test_qubits_that_were_freed_on_an_earlier_clock_are_free`.
