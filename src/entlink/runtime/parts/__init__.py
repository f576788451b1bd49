"""A node's or a station's process: its life, and the host around its protocol core."""
