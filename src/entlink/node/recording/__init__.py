"""Sends a node's records to the record stores, and asks those what its own disk may lack."""
