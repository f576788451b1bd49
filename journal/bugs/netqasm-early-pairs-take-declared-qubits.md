# Early pairs take the qubits that a role has declared

**Found by.** An independent test of the clients' fixes, on real processes.

**How it showed.** On a processor of 32 qubits, a NetQASM role with `max_qubits=32` failed when it used 28, as eight early halves were waiting. With `max_qubits=31` it ran. Version 0.4.0 fails in the same way.

**Cause.** `NetqasmRole.has_room` ignores a `max_qubits` that fills the processor, so that a requester can still be ahead. The manual says so.

**Fix.** This bug is open. A pair beyond the spare room could be made only once every role waits.

**Test.** `test_early_pairs_leave_a_role_the_qubits_that_it_declared` is an expected failure, and passes without the trigger.
