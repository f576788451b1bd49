"""Output that leaves in the middle of a turn, because qubits are waiting for it.

The rest of a turn is bookkeeping, which takes a cold process longer than a hop does.
"""

from collections.abc import Callable
from dataclasses import dataclass

from entlink.node.service.connection import Connection
from entlink.wire.channel import Channel
from entlink.wire.datagram import Datagram

Send = Callable[[list[Datagram], int], None]
"""Takes datagrams and the time."""


@dataclass(frozen=True, slots=True)
class Express:
    """A host may also keep what it is given, and put it ahead of the next `Output`."""

    send: Send
    write: Callable[[int, bytes], None]
    """Takes a connection's number and its lines."""

    def flush(self, channel: Channel, now: int) -> None:
        datagrams: list[Datagram] = []
        channel.transmit(now, datagrams)
        if datagrams:
            self.send(datagrams, now)

    def deliver(self, connection: Connection) -> None:
        if not connection.closed and (lines := connection.take_lines()):
            self.write(connection.number, lines)
