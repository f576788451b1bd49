"""Counts the `*` by which each application's connections accept orders, as each costs a match."""

from collections import Counter

from entlink.model.counts import count_down
from entlink.model.limits import MAX_WILDCARDS
from entlink.node.connection import ClientConnection


class Wildcards:
    def __init__(self) -> None:
        self._by_app: Counter[str] = Counter()
        self._by_connection: dict[ClientConnection, int] = {}

    def grant(self, connection: ClientConnection, count: int) -> bool:
        """Returns whether the connection may have so many, in place of those that it has."""
        former = self._by_connection.get(connection, 0)
        if count == former:
            return True
        self._note(connection, count)  # before the count, so that no two workers miss each other
        if count < former or self._total(connection.app) <= MAX_WILDCARDS:
            return True
        self._note(connection, former)
        return False

    def _note(self, connection: ClientConnection, count: int) -> None:
        count_down(self._by_app, connection.app, self._by_connection.pop(connection, 0) - count)
        if count:
            self._by_connection[connection] = count

    def _total(self, app: str) -> int:
        return self._by_app[app]
