"""A part's one UDP socket."""

import select
import socket
import struct
import time
from collections.abc import Callable

from entlink.model.config import Address
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.runtime.config.addresses import family_of
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.impairment import Impairment
from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns
from entlink.wire.datagram import Datagram

BUFFER_BYTES = 4 << 20
"""Room for a burst on every link of a hub during a sync. The kernel caps it at rmem_max."""
MAX_DATAGRAM_BYTES = 2048
MAX_DATAGRAMS_PER_TURN = 128
MAX_WAITED_NS = MS
"""The kernel stamps arrivals with the wall clock, which may jump. This bounds the harm."""

_READS = range(MAX_DATAGRAMS_PER_TURN)
_SO_TIMESTAMP = 29
_TIMEVAL = struct.Struct("2l")
_STAMP_SPACE = socket.CMSG_SPACE(_TIMEVAL.size)


class UdpPort:
    def __init__(self, loop: Loop, address: Address, receive: Callable[[bytes, int], None]) -> None:
        self._socket = socket.socket(family_of(address[0]), socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        bind(self._socket, address)
        self._read: Callable[[int], bytes] = self._socket.recv
        self._receive = receive
        readiness = select.poll()
        readiness.register(self._socket, select.POLLIN)
        self._poll = readiness.poll
        self.impairment: Impairment | None = None
        self.wake_at = NEVER
        """When to call `send`, if only with nothing, for the sake of delayed datagrams."""
        loop.watch(self._socket.fileno(), self._drain)

    def send(self, datagrams: list[Datagram], now: int) -> None:
        if impairment := self.impairment:
            datagrams = impairment.apply(datagrams, now)
            self.wake_at = impairment.wake_at
        sendto = self._socket.sendto
        for route, data in datagrams:
            try:  # noqa: SIM105 (contextlib.suppress is slow)
                sendto(data, route.address)
            except OSError:
                pass  # A full buffer or a missing route is loss, which channels repair.

    def _drain(self, _events: int) -> None:
        read, previous = self._read, None
        for _ in _READS:
            try:
                data = read(MAX_DATAGRAM_BYTES)
            except BlockingIOError:
                return
            if data != previous:  # Most datagrams come twice in a row.
                previous = data
                self._receive(data, now_ns())
            if not self._poll(0):  # An exception would cost three times as much.
                return


class StampedUdpPort(UdpPort):
    """Also knows how long each datagram lay in the socket while the process woke."""

    def __init__(self, loop: Loop, address: Address, receive: Callable[[bytes, int], None]) -> None:
        super().__init__(loop, address, receive)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        self._read = self._read_stamped
        self.waited_ns = 0
        """For the datagram that is being received; 0 if it seems to be over `MAX_WAITED_NS`."""

    def _read_stamped(self, size: int) -> bytes:
        data, ((_, _, stamp),), _, _ = self._socket.recvmsg(size, _STAMP_SPACE)
        seconds, microseconds = _TIMEVAL.unpack(stamp)
        waited_ns = time.time_ns() - seconds * SECOND - microseconds * US
        self.waited_ns = waited_ns if 0 <= waited_ns <= MAX_WAITED_NS else 0
        return data


def bind(listener: socket.socket, address: Address) -> None:
    try:
        listener.bind(address)
    except OSError as error:
        host, port = address
        raise NetworkError(f"cannot listen on {host} port {port}: {error.strerror}") from error
