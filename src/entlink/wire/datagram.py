"""A datagram on its way out of a protocol core."""

from typing import NamedTuple

from entlink.model.config import Address


class Route(NamedTuple):
    """Where one channel's datagrams go, and what an injected fault needs to know about them."""

    address: Address
    link: str
    nodes: tuple[str, ...]
    """The nodes that send or receive on this route: two between peers, else one."""
    classical: bool
    """False on the device channel, which stands for wires inside a node."""


Datagram = tuple[Route, bytes]
