"""Answers each `sync` once this node's disk has all that came before it."""

from collections.abc import Iterable

from entlink.link.history.log import SharedLog
from entlink.node.connection import ClientConnection
from entlink.wire.client_messages import Error, Ok


class Syncs:
    def __init__(self, log: SharedLog) -> None:
        self._log = log
        self._syncing: dict[ClientConnection, Ok] = {}  # with their answers
        self._next: dict[ClientConnection, Ok] = {}
        self._dropped: dict[ClientConnection, set[str]] = {}
        self._is_waiting = False

    def note_dropped(self, connection: ClientConnection, peers: Iterable[str]) -> None:
        """A dropped `ack` may have been for a link to these peers, so `sync` must name them."""
        self._dropped.setdefault(connection, set()).update(peers)

    def add(self, connection: ClientConnection, ref: int, behind: set[str]) -> None:
        if connection in self._syncing or connection in self._next:
            connection.send(Error("busy", "an earlier `sync` has yet to be answered", ref))
            return
        self._next[connection] = Ok(
            ref, tuple(sorted(behind | self._dropped.pop(connection, set())))
        )
        if not self._is_waiting:
            self._begin()

    def forget(self, connection: ClientConnection) -> None:
        self._syncing.pop(connection, None)
        self._next.pop(connection, None)
        self._dropped.pop(connection, None)

    def _begin(self) -> None:
        self._syncing, self._next, self._is_waiting = self._next, {}, True
        self._log.once_synced(self._answer)

    def _answer(self) -> None:
        for connection, answer in self._syncing.items():
            connection.send(answer)
        self._syncing, self._is_waiting = {}, False
        if self._next:
            self._begin()
