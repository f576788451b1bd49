"""Runs a real network under load and faults, and writes down what the applications saw."""
