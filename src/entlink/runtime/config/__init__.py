"""A network's folder: its file, its secrets and the edits that an operator makes."""
