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

    def share(self, cells: memoryview, worker: int, homed: Container[int]) -> None:
        """Each worker has a cell, for the wishes of the connections whose home it is."""
        self._cells, self._own, self._homed = cells, worker, homed

    @property
    def state(self) -> State | None:
        """That of the latest wish for the whole node, if there has been one."""
        return _STATES[latest % len(_STATES)] if (latest := max(self._cells)) else None

    def is_judge_of(self, connection: ClientConnection) -> bool:
        return self._homed is None or connection.number in self._homed

    def is_latest(self, request: Drain, made_by: int) -> bool:
        if request.peer:
            return made_by >= self._by_peer.get(request.peer, 0)
        return made_by >= max(self._cells) // len(_STATES)

    def add(self, request: Drain, made_by: int) -> None:
        if request.peer:
            self._by_peer[request.peer] = made_by
        else:
            self._cells[self._own] = made_by * len(_STATES) + _STATES.index(state_of(request))
