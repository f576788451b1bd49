# Key orders were overbooked beside held qubits

**Found by.** Model-run testing of admission.

**How it showed.** With 15 of 20 qubits held, two were told 0.999 and both failed.

**Cause.** Each booked a part of the link as if no qubit were held.

**Fix.** All bookings together must fit in the rate that the holds leave.

**Cost.** A large booking is refused as `qubits` until such a hold ends.

**Test.** tests/virtual/test_lines.py.
