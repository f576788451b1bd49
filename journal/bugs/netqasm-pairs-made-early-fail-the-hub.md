# Pairs that were made early filled their receiver's processor

An independent test of the NetQASM runner had five leaves create pairs with a hub that used one qubit at a time. A leaf failed at the hub's limit of 32.

**Cause.** Each socket could have eight halves waiting, whatever the room.

**Fix.** All halves that wait for a role share what its processor has beyond its `max_qubits`. A pair that the role is waiting for is always made. Making no pair early would be simpler, but applications that tell their receiver only after `create_keep` would then hang.

**Test.** `test_pairs_that_come_early_leave_their_receiver_its_room` in tests/netqasm/test_sdk.py.
