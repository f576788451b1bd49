"""Processors' drivers with the protocol around them. It does no I/O.

A node's channel exists only from its first datagram until it has long been silent, so a processor
that nobody uses never wakes and sends nothing.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from msgspec import msgpack

from entlink.hardware.processor import ProcessorDriver, Reset, ToProcessor
from entlink.model.config import ServedNode
from entlink.model.processor import ProcessorSettings
from entlink.model.time import NEVER, SECOND
from entlink.wire.channel import CHANNEL_ID, Channel, Pace, channel_id, processor_channel_name
from entlink.wire.datagram import Datagram, Route
from entlink.wire.header import channel_prefix

ABANDONED_NS = 60 * SECOND
"""A node that has been silent for this long loses its qubits."""
_COMMANDS = msgpack.Decoder(ToProcessor)


@dataclass(slots=True, eq=False)
class _Seat:
    node: str
    served: ServedNode
    driver: ProcessorDriver
    channel: Channel | None = None
    abandoned_at: int = NEVER
    poll_at: int = 0


class Processors:
    def __init__(
        self, open_driver: Callable[[str], ProcessorDriver], random_bytes: Callable[[int], bytes]
    ) -> None:
        self._open_driver = open_driver
        self._random_bytes = random_bytes
        self._seats: dict[bytes, _Seat] = {}
        self._due: dict[_Seat, int] = {}
        """It says when each that has anything to do is next to be served."""

    @property
    def wake_at(self) -> int:
        return min(self._due.values(), default=NEVER)

    def configure(self, nodes: Mapping[str, ServedNode]) -> None:
        for key, seat in list(self._seats.items()):
            if seat.node not in nodes:
                del self._seats[key]
                self._due.pop(seat, None)
                seat.driver.close()
        for node, served in nodes.items():
            key = channel_id(channel_prefix(processor_channel_name(node)))
            if key not in self._seats:
                self._seats[key] = _Seat(node, served, self._open_driver(node))
            seat = self._seats[key]
            seat.served, self._due[seat] = served, 0
            if seat.channel:
                seat.channel.readdress(*served)

    def datagram_received(self, data: bytes, now: int) -> None:
        if (seat := self._seats.get(data[CHANNEL_ID])) is None:
            return
        seat.channel = seat.channel or Channel(
            processor_channel_name(seat.node),
            Route(seat.served.address, "", (seat.node,), classical=False),
            seat.served.secrets,
            dials=False,
            decoder=_COMMANDS,
            random_bytes=self._random_bytes,
            parties=seat.served.parties,
        )
        seat.abandoned_at, self._due[seat] = now + ABANDONED_NS, 0
        for command in seat.channel.receive(data, now):
            seat.driver.obey(command, now)
            seat.poll_at = 0

    def advance(self, now: int) -> list[Datagram]:
        out: list[Datagram] = []
        for seat in [seat for seat, at in self._due.items() if at <= now]:
            if now >= seat.abandoned_at:
                seat.channel, seat.abandoned_at, seat.poll_at = None, NEVER, 0
                seat.driver.obey(Reset(0, ProcessorSettings()), now)
            replies = []
            if now >= seat.poll_at:
                seat.poll_at, replies = seat.driver.poll(now), seat.driver.replies()
            due_at = min(seat.poll_at, seat.abandoned_at)
            if channel := seat.channel:
                for reply in replies:
                    channel.send(reply, Pace.TWICE)
                channel.transmit(now, out)
                due_at = min(due_at, channel.wake_at)
            self._due[seat] = due_at
            if due_at >= NEVER:
                del self._due[seat]
        return out
