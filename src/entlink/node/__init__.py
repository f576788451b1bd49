"""A node: the protocol at one end of each of its links. No sockets and no clock."""
