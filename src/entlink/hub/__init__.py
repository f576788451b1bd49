"""A node with many links: one front, and workers that each run a `Node` for some of the links."""
