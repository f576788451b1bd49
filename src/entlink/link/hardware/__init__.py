"""One end's quantum hardware: its station, its device and the qubits that it holds."""
