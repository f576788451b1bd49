"""Looks for broken promises: each seed is a small network, its orders and its faults."""
