"""What a hub's front and its workers tell each other, reliably and in order."""

from msgspec import Struct

from entlink.model.config import NodeConfig
from entlink.model.time import MS
from entlink.wire.client_messages import LinkState

BEAT_NS = 200 * MS
LEASE_NS = 500 * MS
"""A worker stands still once its front is silent this long, so that a pause is the whole node's."""
WINDOW_BYTES = 16 * 1024
"""A client is not read while this much of its input waits for one worker, ahead of datagrams."""


class _Message(Struct, tag=True, array_like=True):
    pass


# Front to worker


class Beat(_Message):
    pass


class Arrived(_Message):
    datagram: bytes


class Opened(_Message):
    connection: int


class Said(_Message):
    connection: int
    line: bytes
    """As the client wrote it, without its line end."""


class Closed(_Message):
    connection: int
    rejected: bool
    """By the node, and not by its client."""


class Seek(_Message):
    """Answered by `Sought`."""

    search: int
    order: str


class Configure(_Message):
    config: NodeConfig


class Survey(_Message):
    """Answered by `Surveyed`."""


ToWorker = Beat | Arrived | Opened | Said | Closed | Seek | Configure | Survey


# Worker to front


class Wrote(_Message):
    connection: int
    lines: bytes


class HungUp(_Message):
    connection: int


class Taken(_Message):
    """Makes room in the client's window."""

    connection: int
    size: int


class Sought(_Message):
    search: int
    found: bool | None
    """None if the disk could not be read."""


class Surveyed(_Message):
    states: dict[str, LinkState]


ToFront = Wrote | HungUp | Taken | Sought | Surveyed
