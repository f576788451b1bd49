"""Applications' programs: their checks, their qubits, and their way to the processor."""
