"""Runs NetQASM applications on a network. It needs the `netqasm` extra."""
