# Released qubits still counted as held

**Found by.** Model-run testing of admission.

**How it showed.** With 19 of 20 qubits free, orders were refused as `qubits` for a minute.

**Cause.** An end reported only when the last half of a herald was free.

**Fix.** `Freed` says how many are left.

**Cost.** One more message for each partial release.

**Test.** tests/virtual/test_room_for_others.py.
