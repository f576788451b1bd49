"""What the runner keeps for each role of an application."""

import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from threading import Lock, Thread
from typing import Any

from msgspec import Struct

import entlink

MAX_WAITING = 8
"""A requester runs at most this many kept pairs ahead of a receiver's EPR socket."""
_USUAL_MAX_QUBITS, _DECLARE_WITHIN_S = 5, 1
"""A role that opens no connection for so long is taken to need the SDK's default."""

SocketKey = tuple[int, int]
"""The remote role's number, and the local socket's."""
Awaited = Callable[[], Collection["NetqasmRole"]]
"""It returns the roles that can end a wait, or none if that is over."""


class Arrival(Struct):
    """One end of a pair: NetQASM's response, and the qubit if this end keeps it."""

    response: Any
    fidelity: float
    qubit: entlink.Qubit | None = None
    request: Any = None
    """At the receiver, this is the request that made it."""


class EprSocket(Struct):
    remote_id: int
    min_fidelity: float | None


class NetqasmRole:
    def __init__(
        self, name: str, number: int, node: str, client: entlink.Client, room: int
    ) -> None:
        self.name, self.number, self.client = name, number, client
        self.node = node
        """This is the application's name for it."""
        self.thread: Thread | None = None
        self.room = room
        """It may have so many qubits in its node's processor."""
        self.max_qubits: int | None = None
        """Its connection may use so many of those. Halves that come early get the rest."""
        self.keeps_room = True
        """It does not if `max_qubits` is beyond its room, or fills that only by default."""
        self.sockets: dict[SocketKey, EprSocket] = {}
        self.arrivals: dict[SocketKey, deque[Arrival]] = defaultdict(deque)
        self.untaken: dict[SocketKey, int] = defaultdict(int)
        """This counts the halves that have arrived for it to keep, or are being made."""
        self.awaited: set[SocketKey] = set()
        self.unfinished: set[Callable[[], None]] = set()
        """Each waits for the subroutines that one of its connections has posted."""
        self.has_ended = False
        self.receiving = Lock()
        """Held while an order is placed, so that `receive` returns that order."""
        self.left_over: list[entlink.Qubit] = []
        """The qubits of its closed connections. Another role may still read their joint state."""
        self._declare_by = time.monotonic() + _DECLARE_WITHIN_S
        self._waits: list[Awaited] = []

    def has_room(self, key: SocketKey, *, is_forced: bool) -> bool:
        """Whether one more half may be made for it to keep, on this socket.

        That `is_forced` if the run cannot go on otherwise, and may then take a declared qubit.
        """
        if key in self.awaited and not self.untaken[key]:
            return True
        presumed = self.room if time.monotonic() < self._declare_by else _USUAL_MAX_QUBITS
        spare = self.room if is_forced else self.room - (self.max_qubits or presumed)
        return self.untaken[key] < MAX_WAITING and sum(self.untaken.values()) < spare

    @contextmanager
    def waiting_for(self, awaited: Awaited, *, gives_up: bool = False) -> Iterator[None]:
        """A role that `gives_up` in time may then need the room that it keeps."""
        waits = [] if gives_up and self.max_qubits and self.keeps_room else self._waits
        waits.append(awaited)
        try:
            yield
        finally:
            waits.remove(awaited)

    def is_held_up_by(self, *stuck: "NetqasmRole") -> bool:
        """Whether it can do nothing more until one of these roles does."""
        if self.has_ended or self in stuck:
            return True
        waits = filter(None, (awaited() for awaited in [*self._waits]))
        return any(all(role.is_held_up_by(self, *stuck) for role in roles) for roles in waits)

    def release_left_over(self) -> None:
        while self.left_over:
            with suppress(entlink.QubitGone), self.client.program() as program:
                program.release(self.left_over.pop())
