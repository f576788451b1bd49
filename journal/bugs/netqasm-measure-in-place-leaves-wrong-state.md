# A measurement in place left the wrong state

An independent test of the NetQASM runner measured |+> twice along X. The second bit was a coin flip.

**Cause.** The runner turned the qubit, measured along Z and never turned it back. The turns also took a gate's error each.

**Fix.** The turns now only name the basis of one measurement. The SDK gives `basis` and `basis_rotations` the same instruction, so both leave the state that was found.

**Test.** `test_states_are_read_in_the_order_given_and_measured_ones_stay` in tests/netqasm/test_sdk.py.
