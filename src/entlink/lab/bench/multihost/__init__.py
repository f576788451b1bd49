"""A replay across machines: prepare a kit for each, run each by itself, and merge the records."""
