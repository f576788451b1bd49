"""A part's one UDP socket."""

import logging
import os
import socket
from collections.abc import Callable

from entlink._native import BatchPort
from entlink.model.config import Address
from entlink.model.time import NEVER, SECOND
from entlink.runtime.config.addresses import family_of
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.impairment import Impairment
from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns
from entlink.wire.datagram import Datagram

BUFFER_BYTES = 4 << 20
"""Room for a burst on every link of a hub during a sync. The kernel caps it at rmem_max."""

_SO_TIMESTAMP = 29
_COMPLAINTS_EVERY_NS = 60 * SECOND

log = logging.getLogger(__name__)

Place = Address | socket.socket
"""An address to listen at, or a socket that is bound already."""


class UdpPort(BatchPort):
    def __init__(
        self, loop: Loop, place: Place, receive: Callable[[bytes, int], bytes | None]
    ) -> None:
        """`receive` takes a datagram and the time, and may return an answer for its sender."""
        self._socket = socket_at(place, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        super().__init__(self._socket.fileno(), receive)
        self._impairment: Impairment | None = None
        self._complains_at = 0
        self.fileno = self._socket.fileno
        loop.watch(self._socket.fileno(), self._drain)

    @property
    def impairment(self) -> Impairment | None:
        return self._impairment

    @impairment.setter
    def impairment(self, impairment: Impairment | None) -> None:
        self._impairment, self.wake_at = impairment, NEVER
        self._spared = self._spared_until = 0 if impairment else NEVER

    def read(self) -> None:
        """As the loop does when a datagram has come."""
        self._drain(0)

    def close(self, loop: Loop) -> None:
        loop.forget(self._socket.fileno())
        self._socket.close()

    def _note_error(self, doing: str, number: int) -> None:
        """A firewall or a missing route would otherwise look like a dead peer."""
        if (now := now_ns()) >= self._complains_at:
            self._complains_at = now + _COMPLAINTS_EVERY_NS
            log.warning("cannot %s some datagrams: %s", doing, os.strerror(number))

    def _impair(self, datagrams: list[Datagram], now: int) -> list[Datagram]:
        impairment = self._impairment
        assert impairment is not None
        impairment.spared = self._spared
        passed = impairment.apply(datagrams, now)
        self._spared, self._spared_until = impairment.spared, impairment.spared_until
        self.wake_at = impairment.wake_at
        return passed


class StampedUdpPort(UdpPort):
    """Read only when its owner says, and with each datagram's time of arrival."""

    def __init__(
        self, loop: Loop, address: Address, receive: Callable[[bytes, int, int], None]
    ) -> None:
        """`receive` takes a datagram, the time, and when the datagram arrived."""
        super().__init__(loop, address, receive)  # type: ignore[arg-type]
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)

    _drain = staticmethod(bool)  # type: ignore[assignment]
    """Waking the loop is enough, so the handler is a built-in that does nothing."""


def socket_at(place: Place, kind: int, *, is_shared: bool = False) -> socket.socket:
    if isinstance(place, socket.socket):
        return place
    opened = socket.socket(family_of(place[0]), kind)
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
    if is_shared:
        opened.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    bind(opened, place)
    return opened


def bind(listener: socket.socket, address: Address) -> None:
    try:
        listener.bind(address)
    except OSError as error:
        host, port = address
        raise NetworkError(f"cannot listen on {host} port {port}: {error.strerror}") from error
