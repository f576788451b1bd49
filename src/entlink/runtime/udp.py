"""A part's one UDP socket."""

import socket
from collections.abc import Callable

from entlink.model.config import Address
from entlink.model.time import NEVER
from entlink.runtime.addresses import family_of
from entlink.runtime.errors import NetworkError
from entlink.runtime.impairment import Impairment
from entlink.runtime.linux import now_ns
from entlink.runtime.loop import Loop
from entlink.wire.datagram import Datagram

BUFFER_BYTES = 4 << 20
"""Room for a burst on every link of a hub during a sync. The kernel caps it at rmem_max."""
MAX_DATAGRAM_BYTES = 2048
MAX_DATAGRAMS_PER_TURN = 128


class UdpPort:
    def __init__(self, loop: Loop, address: Address, receive: Callable[[bytes, int], None]) -> None:
        self._socket = socket.socket(family_of(address[0]), socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        bind(self._socket, address)
        self._receive = receive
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
        recv, receive, previous = self._socket.recv, self._receive, None
        for _ in range(MAX_DATAGRAMS_PER_TURN):
            try:
                data = recv(MAX_DATAGRAM_BYTES)
            except BlockingIOError:
                return
            if data != previous:  # Most datagrams come twice in a row.
                previous = data
                receive(data, now_ns())


def bind(listener: socket.socket, address: Address) -> None:
    try:
        listener.bind(address)
    except OSError as error:
        host, port = address
        raise NetworkError(f"cannot listen on {host} port {port}: {error.strerror}") from error
