"""Finds a node's addresses, and opens sockets to them."""

import _thread
import asyncio
import functools
import ipaddress
import os
import socket
import ssl
from contextlib import suppress
from typing import Any, NamedTuple
from weakref import WeakSet, WeakValueDictionary

from entlink.client.errors import CredentialError

LOOK_UP_EVERY_S = 1.0
REDIAL_GAP_S, DIALS_AT_ONCE = 0.002, 4
"""They bound this process's redials of one node."""
SILENT_HOST_S = 5
"""After this long the kernel probes a remote node, whose machine may be gone."""


class Address(NamedTuple):
    family: int
    place: tuple[Any, ...]


class Redials:
    """Takes a crowd of clients in turn, or redialling would leave none the time for a deadline.

    Only a few dial at once, or the node would answer greetings whose clients had given up.
    """

    def __init__(self) -> None:
        self.under_way: dict[object, float] = {}
        """When each dial will have timed out."""
        self._free_at = 0.0  # Threads that race for it only share a turn.

    async def await_turn(self, earliest_s: float) -> None:
        now_s = asyncio.get_running_loop().time
        while True:
            turn_s = max(earliest_s, self._free_at, now_s())
            self._free_at = turn_s + REDIAL_GAP_S
            await asyncio.sleep(turn_s - now_s())
            if sum(at > now_s() for at in list(self.under_way.values())) < DIALS_AT_ONCE:
                return


_redials = WeakValueDictionary[tuple[str, int], Redials]()


class BackgroundResolver:
    """Looks a name up in a thread of its own, which neither a dial nor an exit has to wait for."""

    def __init__(self, host: str, port: int) -> None:
        self.host, self.port = host, port
        self.redials = _redials.setdefault((host, port), Redials())
        self.last_reached: Address | None = None
        self._loop = asyncio.get_running_loop()
        self._found: list[Address] = []
        self._failure: Exception = TimeoutError()
        self._is_idle = asyncio.Event()
        self._is_idle.set()
        self._due_s = self._loop.time()
        with suppress(OSError, UnicodeError):
            self._found = self._look_up(socket.AI_NUMERICHOST)
        self._is_name = not self._found

    async def addresses(self) -> list[Address]:
        """The latest that were found, so only the first look-up is waited for."""
        if self._is_name and self._is_idle.is_set() and self._loop.time() >= self._due_s:
            with suppress(RuntimeError):  # no thread can be had
                # `Thread.start` would hold up the loop, and its outcomes, until the thread had run.
                _thread.start_new_thread(self._refresh, ())
                self._is_idle.clear()
        if not self._found:
            await self._is_idle.wait()
        if not self._found:
            raise OSError(f"cannot look up {self.host}: {self._failure}")
        return sorted(self._found, key=lambda address: address != self.last_reached)

    def _look_up(self, flags: int = 0) -> list[Address]:
        rows = socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM, flags=flags)
        return [Address(row[0], row[4]) for row in rows]

    def _refresh(self) -> None:
        try:
            self._found = self._look_up()
        except Exception as error:
            self._failure = error
        with suppress(RuntimeError):  # the loop has closed
            self._loop.call_soon_threadsafe(self._refreshed)

    def _refreshed(self) -> None:
        self._due_s = self._loop.time() + LOOK_UP_EVERY_S
        self._is_idle.set()


_sockets: WeakSet[socket.socket] = WeakSet()


def unshared(sock: socket.socket) -> socket.socket:
    """A forked child gets no copy, which would keep the client alive in its node's eyes."""
    _sockets.add(sock)
    return sock


def _drop_inherited_sockets() -> None:
    for sock in _sockets:
        with suppress(OSError), socket.socket() as unconnected:
            os.dup2(unconnected.fileno(), sock.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_drop_inherited_sockets)


async def connect(address: Address) -> socket.socket:
    sock = unshared(socket.socket(address.family))
    try:
        sock.setblocking(False)
        _tune(sock, address)
        await asyncio.get_running_loop().sock_connect(sock, address.place)
    except BaseException:
        sock.close()
        raise
    return sock


@functools.lru_cache(maxsize=64)
def tls_context(ca: str | None) -> ssl.SSLContext | None:
    if ca is None:
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(cadata=ca)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise CredentialError(f"the credential's `ca` is not a certificate: {error}") from None
    return context


def _tune(sock: socket.socket, address: Address) -> None:
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if ipaddress.ip_address(address.place[0]).is_loopback:
        return
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {
        "TCP_KEEPIDLE": SILENT_HOST_S,
        "TCP_KEEPINTVL": 1,
        "TCP_USER_TIMEOUT": 2 * SILENT_HOST_S * 1000,
    }
    for name, value in options.items():
        if hasattr(socket, name):
            sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
