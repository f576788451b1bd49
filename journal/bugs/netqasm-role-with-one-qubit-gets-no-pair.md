# A role with one qubit never got its pair

An independent test of the NetQASM runner set `max_qubits=1`, and the role died of `NotAllocatedError`.

**Cause.** Pairs were made only in instructions that wait, and for such a node the SDK writes none.

**Fix.** A request that nothing in its subroutine waits for is served at once.

**Test.** `test_roles_of_one_qubit_get_their_pairs` in tests/netqasm/test_sdk.py.
