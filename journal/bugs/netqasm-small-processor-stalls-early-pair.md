# A small processor stalled an early pair

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** On processors of five qubits, a receiver that waited for word of a pair timed out, or took 30 s for each pair. Version 0.4.0 ran it at once.

**Cause.** The fix that leaves a role its declared qubits took the SDK's default of five for a declaration.

**Fix.** A default that fills the processor keeps no room, and nor does a `max_qubits` beyond it. Such a receiver's wait with a timeout counts as a wait. Its requester goes ahead after 0.2 s in any case, since a wait on the application's own event cannot be seen.

**Test.** `test_a_receiver_that_declares_nothing_gets_early_pairs_on_five_qubits`.
