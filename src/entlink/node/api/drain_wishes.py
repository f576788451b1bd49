"""Drains and their undoings count in the order in which they were made, however they arrive."""

from collections.abc import Container
from typing import NamedTuple

from entlink.node.connection import ClientConnection
from entlink.wire.client_clock import SUSPECT_NS
from entlink.wire.client_messages import Drain


class State(NamedTuple):
    drains: bool
    skips_sets: bool
    pauses: bool


_STATES = [State(depth > 0, depth > 1, depth > 2) for depth in range(4)]


def state_of(request: Drain) -> State:
    return _STATES[request.draining * (3 if request.pause else 1 + request.skip_sets)]


class DrainWishes:
    """The node is drained by the latest plain wish, by any connection that asks, or for a move.

    Each worker has a cell for each of those. The first and the last have a wish's time and state in
    one number, so that of the latest wish is the greatest. A fourth cell counts the undoings of the
    plain drain. A connection's drain has that count in place of a time, and ends with the next.
    """

    def __init__(self, *, starts_drained: bool, starts_moving: bool) -> None:
        self._at_start = int(starts_drained), int(starts_moving)
        self._cells: list[int] | memoryview = [0]
        self._connection_cells: list[int] | memoryview = [0]
        self._move_cells: list[int] | memoryview = [0]
        self._undoings: list[int] | memoryview = [0]
        self._by_connection: dict[ClientConnection, int] = {}
        self._own = 0
        self._homed: Container[int] | None = None
        self._by_peer: dict[str, int] = {}  # when each link's latest was made
        self._wishers: dict[str | None, tuple[int, int]] = {}
        """By `peer`, the connection and the time of the last wish that this worker added."""

    def share(self, cells: memoryview, worker: int, homed: Container[int]) -> None:
        """A worker's cells are for the wishes of the connections whose home it is."""
        kinds = (cells[i::4] for i in range(4))
        self._cells, self._connection_cells, self._move_cells, self._undoings = kinds
        self._own, self._homed = worker, homed

    @property
    def plain_state(self) -> State:
        """That of the latest wish for the whole node that has no `until`."""
        return _STATES[max(*self._cells, self._at_start[0]) % len(_STATES)]

    @property
    def is_moving(self) -> bool:
        return bool(max(*self._move_cells, self._at_start[1]) % 2)

    @property
    def state(self) -> State:
        undoings, depth = divmod(max(self._connection_cells), len(_STATES))
        bound = _STATES[depth if undoings == sum(self._undoings) else 0]
        return _STATES[-1] if self.is_moving else max(self.plain_state, bound)

    def set_moving(self, is_moving: bool, now: int) -> None:
        self._move_cells[self._own] = max(now, max(self._move_cells) // 2 + 1) * 2 + is_moving

    def bind(self, connection: ClientConnection, request: Drain) -> None:
        depth = _STATES.index(state_of(request))
        self._by_connection[connection] = sum(self._undoings) * len(_STATES) + depth
        self._connection_cells[self._own] = max(self._by_connection.values())

    def unbind(self, connection: ClientConnection) -> bool:
        """Returns whether the connection had a drain."""
        if not self._by_connection.pop(connection, 0):
            return False
        self._connection_cells[self._own] = max(self._by_connection.values(), default=0)
        return True

    def is_judge_of(self, connection: ClientConnection) -> bool:
        return self._homed is None or connection.number in self._homed

    def may_be_late(self, connection: ClientConnection, request: Drain) -> bool:
        """Whether it needs a better date, to be judged by or to judge the next one."""
        is_blurred = connection.clock.hidden_delay_ns(request.now) > SUSPECT_NS
        return is_blurred or self._is_contested(connection, request)

    def _is_contested(self, connection: ClientConnection, request: Drain) -> bool:
        """Whether another connection's wish stands, and may have been made after this one."""
        made, clock = self._latest_at(request.peer), connection.clock
        if clock.is_shared or self._wishers.get(request.peer) == (connection.number, made):
            return False
        return connection.surely_made_after(request) < made

    def is_latest(self, connection: ClientConnection, request: Drain, arrived: int) -> bool:
        is_contested = self._is_contested(connection, request)
        date = connection.made_from if is_contested else connection.made_by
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
            self._undoings[self._own] += not request.draining
