"""Counts what a link's orders have used, for `entlink usage`."""
