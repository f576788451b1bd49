# Two holders took every qubit

**Found by.** Model-run testing of admission.

**How it showed.** A newcomer got nothing for a minute.

**Cause.** A flow's part of the reserve was rounded up.

**Fix.** Long holds never take the last of several qubits.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
