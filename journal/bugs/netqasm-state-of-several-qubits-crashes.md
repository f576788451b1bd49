# `get_qubit_state` crashed on a list

An independent test of the NetQASM runner passed it a list, as published applications do, and got an `AttributeError`.

**Cause.** It took one qubit only.

**Fix.** It passes all the qubits to one `state`, in their order.

**Test.** `test_states_are_read_in_the_order_given_and_measured_ones_stay` in tests/netqasm/test_sdk.py.
