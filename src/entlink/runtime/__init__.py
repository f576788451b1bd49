"""Runs the protocol cores for real: files, sockets, clocks and processes."""
