# A receiving socket's minimum fidelity was ignored

An independent test of the NetQASM runner asked for 95% at the receiver only, and got 200 pairs of 70%.

**Cause.** Only the requester's socket was read.

**Fix.** The order asks for the higher minimum. A requester may run ahead of a socket that is not yet open, so the receiver also compares each pair's bound with its own minimum, and fails if it is lower.

**Test.** `test_a_pair_meets_the_minimum_of_the_receiving_socket_too` in tests/netqasm/test_sdk.py.
