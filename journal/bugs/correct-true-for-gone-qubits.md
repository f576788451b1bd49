# `correct` returned true for qubits that were gone

**Found by.** Model-run testing of the clients.

**How it showed.** After a release it was true for each Φ+ pair at the requester, and for every pair at the receiver.

**Cause.** It asked the node only about qubits that needed a turn.

**Fix.** The others get a turn by 0.

**Cost.** A round trip at the receiver.

**Test.** tests/client/test_gone_qubits.py.
