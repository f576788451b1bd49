# A program that timed out ran, and so did its retry

An independent test of the core found [the same bug](given-up-programs-qubits-live-on.md) as that of the clients. That page has the cause, the fix and the test.
