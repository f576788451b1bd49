"""Drains and their undoings count in the order in which they were made, however they arrive."""

from collections.abc import Container

from entlink.node.connection import ClientConnection
from entlink.wire.client_messages import Drain

State = tuple[bool, bool]
"""Whether the node is drained, and whether that pauses measured orders too."""
_STATES: tuple[State, ...] = (False, False), (True, False), (True, True)


def state_of(request: Drain) -> State:
    return request.draining, request.draining and request.pause


class DrainWishes:
    """A cell has a wish's time and state in one number. That of the latest wish is the greatest."""

    def __init__(self) -> None:
        self._cells: list[int] | memoryview = [0]
        self._own = 0
        self._homed: Container[int] | None = None
        self._by_peer: dict[str, int] = {}  # when each link's latest was made
        self._wishers: dict[str | None, tuple[int, int]] = {}
        """By `peer`, the connection and the time of the last wish that this worker added."""

    def share(self, cells: memoryview, worker: int, homed: Container[int]) -> None:
        """Each worker has a cell, for the wishes of the connections whose home it is."""
        self._cells, self._own, self._homed = cells, worker, homed

    @property
    def state(self) -> State | None:
        """That of the latest wish for the whole node, if there has been one."""
        return _STATES[latest % len(_STATES)] if (latest := max(self._cells)) else None

    def is_judge_of(self, connection: ClientConnection) -> bool:
        return self._homed is None or connection.number in self._homed

    def may_be_late(self, connection: ClientConnection, request: Drain) -> bool:
        """Whether another connection's wish stands, and may have been made after this one."""
        made, clock = self._latest_at(request.peer), connection.clock
        if clock.is_shared or self._wishers.get(request.peer) == (connection.number, made):
            return False
        return connection.surely_made_after(request) < made

    def is_latest(self, connection: ClientConnection, request: Drain, arrived: int) -> bool:
        date = connection.made_from if self.may_be_late(connection, request) else connection.made_by
        return date(request, arrived) >= self._latest_at(request.peer)

    def _latest_at(self, peer: str | None) -> int:
        return self._by_peer.get(peer, 0) if peer else max(self._cells) // len(_STATES)

    def add(self, connection: ClientConnection, request: Drain, arrived: int) -> None:
        made_by = connection.made_by(request, arrived)
        self._wishers[request.peer] = connection.number, made_by
        if request.peer:
            self._by_peer[request.peer] = made_by
        else:
            self._cells[self._own] = made_by * len(_STATES) + _STATES.index(state_of(request))
