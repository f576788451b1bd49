# `restart` dropped a standing order's set at the other end

**Found by.** Model-run testing of the fixes to the operator's tools.

**How it showed.** With no fault, qubits were gone 4 s into a hold of 6 s.

**Cause.** The peer's answer left standing orders out.

**Fix.** It counts them too, and a drain waits for a gap at both ends.

**Cost.** None.

**Test.** `test_a_standing_orders_set_counts` in tests/virtual/test_far_holds.py.
