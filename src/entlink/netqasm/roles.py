"""What the runner keeps for each role of an application."""

from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from threading import Lock
from typing import Any

from msgspec import Struct

import entlink

MAX_WAITING = 8
"""A requester runs at most this many kept pairs ahead of a receiver's EPR socket."""
_USUAL_MAX_QUBITS = 5

SocketKey = tuple[int, int]
"""The remote role's number, and the local socket's."""


class Arrival(Struct):
    """One end of a pair: NetQASM's response, and the qubit if this end keeps it."""

    response: Any
    fidelity: float
    qubit: entlink.Qubit | None = None


class EprSocket(Struct):
    remote_id: int
    min_fidelity: float | None


class NetqasmRole:
    def __init__(self, name: str, number: int, client: entlink.Client, room: int) -> None:
        self.name, self.number, self.client = name, number, client
        self.room = room
        """It may have so many qubits in its node's processor."""
        self.max_qubits = _USUAL_MAX_QUBITS
        """Its connection may use so many of those. Halves that come early get the rest."""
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

    def has_room(self, key: SocketKey) -> bool:
        """Whether one more half may be made for it to keep, on this socket."""
        if key in self.awaited and not self.untaken[key]:
            return True
        # A `max_qubits` that the processor could not exceed says nothing of what the role needs.
        spare = self.room - self.max_qubits if self.max_qubits < self.room else self.room // 2
        return self.untaken[key] < MAX_WAITING and sum(self.untaken.values()) < spare

    def release_left_over(self) -> None:
        while self.left_over:
            with suppress(entlink.QubitGone), self.client.program() as program:
                program.release(self.left_over.pop())
