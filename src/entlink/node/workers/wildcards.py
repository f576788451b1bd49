"""Counts each application's wildcards over all workers, so that a connection's home can decide."""

from collections.abc import Container
from hashlib import blake2b

from entlink.node.connection import ClientConnection
from entlink.node.wildcards import Wildcards
from entlink.node.workers.board import APP_KEY_BYTES, SLOTS_PER_WORKER, Board, finish_writes


class SharedWildcards(Wildcards):
    def __init__(self, board: Board, worker: int, homed: Container[int]) -> None:
        super().__init__()
        self._tables = [*zip(board.app_keys, board.wildcards, strict=True)]
        self._keys, self._counts = self._tables[worker]
        self._homed = homed
        self._rows: dict[str, int] = {}
        self._free_rows = [*reversed(range(SLOTS_PER_WORKER))]

    def grant(self, connection: ClientConnection, count: int) -> bool:
        """A guest's `accept` comes here only if its home has granted it."""
        return super().grant(connection, count if connection.number in self._homed else 0)

    def _note(self, connection: ClientConnection, count: int) -> None:
        super()._note(connection, count)
        if (app := connection.app) not in self._rows:
            self._rows[app] = self._free_rows.pop()
        row, total = self._rows[app], self._by_app[app]
        self._counts[row] = total
        at = row * APP_KEY_BYTES
        self._keys[at : at + APP_KEY_BYTES] = _key_of(app) if total else bytes(APP_KEY_BYTES)
        if not total:
            self._free_rows.append(self._rows.pop(app))

    def _total(self, app: str) -> int:
        finish_writes()
        key = _key_of(app)
        found = ((keys.find(key, 0), counts) for keys, counts in self._tables)
        return sum(counts[at // APP_KEY_BYTES] for at, counts in found if at >= 0)


def _key_of(app: str) -> bytes:
    return blake2b(app.encode(), digest_size=APP_KEY_BYTES).digest()
