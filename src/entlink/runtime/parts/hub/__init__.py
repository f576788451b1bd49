"""The processes of a node that has workers."""
