# One pair more than the memory has took every qubit

**Found by.** Model-run testing of the core.

**How it showed.** An order of 21 pairs held all 20 qubits for 30 s, and everyone else was refused.

**Cause.** The reserve counted the qubits that an order holds at its last pair, and not the most that it holds.

**Fix.** All three places count the most.

**Cost.** None.

**Test.** tests/virtual/test_true_chances.py.
