"""Order entangled pairs from a quantum link layer."""
