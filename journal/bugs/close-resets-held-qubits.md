# Closing a client took its qubits from other clients

**Found by.** Model-run testing of the clients.

**How it showed.** After `close`, even with `detach=True`, another client of the application measured `None` 9 ms into a
hold of 5 s.

**Cause.** Every close released the client's qubits, and no page said so.

**Fix.** `close(detach=True)` leaves them for their hold. A plain close still releases them, since an idle qubit makes
no pairs, and the manual says so.

**Cost.** A program that ends by an exception keeps its qubits until their hold is over.

**Test.** tests/client/test_gone_qubits.py.
