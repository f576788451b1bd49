"""The simulated processors. One register holds the qubits of all nodes, as swaps join any two."""
