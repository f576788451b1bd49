# Short orders failed behind a turn that waited for qubits

**Found by.** Model-run testing of random mixes on the virtual cluster.

**How it showed.** 11 of 728 failed, with 1.4 stated.

**Cause.** A standing order's turn was forecast at its usual length, though it keeps the link while it waits for held
qubits.

**Fix.** That wait is in the chance of each order that the turn can interrupt.

**Cost.** More of them are refused beside a hoarder.

**Test.** tests/virtual/test_lines.py.
