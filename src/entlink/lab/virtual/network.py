"""Datagrams between virtual processes: their latency, and the faults that befall them."""

from collections.abc import Mapping
from dataclasses import dataclass
from random import Random
from typing import Protocol

from msgspec.structs import replace

from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.timing import Timing
from entlink.model.config import Address
from entlink.model.time import NEVER, SECOND, US
from entlink.runtime.faults import Fault, Timeline
from entlink.runtime.io.impairment import Impairment
from entlink.wire.datagram import Datagram, Route

TAMPERING = frozenset({"device_loss", "replay", "garble"})
"""Network actions beyond those that real runs can inject."""
MAX_REPLAY_DELAY_NS = 3 * SECOND


class Socket(Protocol):
    name: str

    def datagrams_arrived(self, datagrams: list[bytes]) -> None: ...


@dataclass(slots=True)
class _Path:
    """One route. Unless a fault says otherwise, its datagrams stay in order."""

    socket: Socket
    fibre_ns: int
    is_instant: bool
    last_arrival: int = 0


@dataclass(slots=True)
class _Sender:
    impairment: Impairment
    timer_at: int = NEVER


class VirtualNetwork:
    """Faults are the network's, not the sender's, so a delayed datagram outlives its process."""

    def __init__(
        self, loop: VirtualLoop, timing: Timing, rng: Random, km: Mapping[str, float]
    ) -> None:
        self._loop = loop
        self._timing = timing
        self._rng = rng
        self._km = km
        self._sockets: dict[Address, Socket] = {}
        self._paths: dict[Route, _Path] = {}
        self._senders: dict[str | None, _Sender] = {}
        self._tampering: Timeline | None = None
        self._faults: list[Fault] = []
        self.datagrams_sent = 0

    def bind(self, address: Address, socket: Socket) -> None:
        self._sockets[address] = socket
        for route, path in self._paths.items():
            if route.address == address:
                path.socket = socket

    def address_of(self, socket: Socket) -> Address:
        return next(address for address, bound in self._sockets.items() if bound is socket)

    def add_fault(self, fault: Fault) -> None:
        """It starts now, whatever its `at_s`."""
        now_s = self._loop.now / SECOND
        self._faults = [earlier for earlier in self._faults if earlier.until_s > now_s]
        self._faults.append(replace(fault, at_s=now_s))
        self._senders.clear()
        tampering = [fault for fault in self._faults if fault.action in TAMPERING]
        self._tampering = Timeline(tampering, start_ns=0) if tampering else None

    def send(self, node: str | None, datagrams: list[Datagram]) -> None:
        """`node` is the sender, or None for a station."""
        self.datagrams_sent += len(datagrams)
        if self._tampering:
            for fault in self._tampering.active(self._loop.now):
                datagrams = [d for d in datagrams if self._survives(fault, d)]
        sender = self._senders.get(node)
        if sender is None:
            impairment = Impairment(self._faults, 0, node=node, rng=self._rng)
            sender = self._senders[node] = _Sender(impairment)
        self._impair(sender, datagrams)

    def _impair(self, sender: _Sender, datagrams: list[Datagram]) -> None:
        self._carry(sender.impairment.apply(datagrams, self._loop.now))
        if sender.impairment.wake_at < sender.timer_at:
            sender.timer_at = sender.impairment.wake_at
            self._loop.call_at(sender.timer_at, self._let_go, sender)

    def _let_go(self, sender: _Sender) -> None:
        if sender.timer_at <= self._loop.now:
            sender.timer_at = NEVER
            self._impair(sender, [])

    def _carry(self, datagrams: list[Datagram]) -> None:
        """Datagrams sent back to back on one route arrive together, as they do in a kernel."""
        last_route = None
        burst: list[bytes] = []
        for route, data in datagrams:
            if route is last_route:
                burst.append(data)
                continue
            last_route, burst = route, [data]
            path = self._paths.get(route) or self._find_path(route)
            arrival = self._loop.now + path.fibre_ns + self._timing.datagram.draw(self._rng)
            if path.is_instant:
                arrival = self._loop.now + US  # With no delay, rounding would belie the clocks.
            path.last_arrival = arrival = max(arrival, path.last_arrival)
            self._loop.call_at(arrival, path.socket.datagrams_arrived, burst)

    def _find_path(self, route: Route) -> _Path:
        km = self._km[route.link] * (len(route.nodes) / 2) if route.classical else 0
        fibre_ns = round(km * self._timing.fibre_ns_per_km)
        socket, is_local = self._sockets[route.address], self._timing.local_devices
        is_instant = is_local and not route.classical
        if is_instant and socket.name in route.nodes:
            # A command takes effect as it arrives, but its answer needs two processes to wake.
            is_instant, fibre_ns = False, self._timing.datagram.shortest_ns
        path = self._paths[route] = _Path(socket, fibre_ns, is_instant)
        return path

    def _survives(self, fault: Fault, datagram: Datagram) -> bool:
        """Replayed and garbled datagrams are extra copies, so the original goes on."""
        route, data = datagram
        aimed_here = fault.target in route.nodes or fault.covers_link(route.link)
        if not aimed_here or self._rng.random() >= fault.value:
            return True
        if fault.action == "device_loss":
            return route.classical
        if fault.action == "replay":
            delay_ns = int(MAX_REPLAY_DELAY_NS * self._rng.random() ** 3)
            self._loop.call_in(delay_ns, self._carry, [datagram])
        else:
            self._carry([(route, self._garbled(data))])
        return True

    def _garbled(self, data: bytes) -> bytes:
        at = self._rng.randrange(len(data))
        if self._rng.random() < 0.25:
            return data[:at]
        return data[:at] + bytes([data[at] ^ 1 << self._rng.randrange(8)]) + data[at + 1 :]
