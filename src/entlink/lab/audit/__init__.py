"""Checks the promises from what the applications and the simulator recorded."""
