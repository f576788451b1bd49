# Early pairs take the qubits that a role has declared

**Found by.** An independent test of the clients' fixes, on real processes.

**How it showed.** On a processor of 32 qubits, a NetQASM role with `max_qubits=32` failed when it used 28, as eight early halves were waiting. With `max_qubits=31` it ran. Version 0.4.0 fails in the same way.

**Cause.** `NetqasmRole.has_room` ignores a `max_qubits` that fills the processor, so that a requester can still be ahead. The manual says so.

**Fix.** Early pairs get only the room beyond `max_qubits`. Each role notes which others it waits for. A requester goes beyond that room only if its receiver waits for it in turn, or after half of its timeout, since the run would otherwise fail. A receiver that has no connection yet is given a second to declare its qubits.

A wait with a timeout ends by itself, so it does not count if the receiver's `max_qubits` fits its processor. Such a receiver, if it declares all its room and waits for word of an early pair, now times out. The runner cannot tell it from one that goes on to use those qubits.

**Test.** `test_early_pairs_leave_a_role_the_qubits_that_it_declared` and `test_a_careless_application_runs_too`.
