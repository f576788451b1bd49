"""Finds hardware drivers, and joins them to the protocol."""
