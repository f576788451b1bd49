# Another application could make an operation `busy`

**Found by.** Model-run testing of the guards.

**How it showed.** Beside 4,000 requests a second for no qubit, a tenth of an application's rotations were `busy`.

**Cause.** All applications shared 32 places.

**Fix.** A request that touches no qubit is answered at once. Each application has 32 places, and the node queues what
the device could not yet remember. That limit now counts actions too.

**Cost.** None.

**Test.** tests/virtual/test_held_qubits.py, `test_another_application_cannot_take_the_places_for_operations`.
