"""Each worker marks its orders' names in shared memory, so that it is rarely asked about others.

A name has two cells in each worker's table, and other names rarely share both. The worker goes over
all of its names in *rounds*, and writes the round's number to their cells. So the marks of
forgotten orders grow stale, and nothing is ever cleared.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

from entlink.node.workers.board import MARKS, finish_writes
from entlink.node.workers.share import Share
from entlink.storage.ledger import DiskLedger

_NUMBERS = 255
"""A cell has a round's number modulo this, plus one."""
_BUCKETS_A_STEP = 32
_SHIFT = 6
"""The low bits of a name's key choose its first cell, and the high bits its second."""


class NameMarks:
    def __init__(self, ledger: DiskLedger, share: Share) -> None:
        self._ledger, self._index = ledger, ledger.name_index
        self._share, self._board = share, share.board
        self._cells, self._mark = share.board.marks[share.worker], 1
        self._round: Iterator[list[int]] | None = None
        share.board.moduli[share.worker] = self._index.modulus
        # A link looks a name up in the archive before it takes on an order from its peer.
        self._index.watcher = self._mark_key

    def mark(self, name: str) -> None:
        self._mark_key(self._index.key(name))

    def others_with(self, name: str, *, may_be_old: bool = True) -> list[int]:
        """Those that may have the name. Of two workers that mark it and ask, one sees the other."""
        finish_writes()
        board, found = self._board, []
        for worker in self._share.others:
            may_be_uncopied = may_be_old and board.copying[worker]
            if not may_be_uncopied and (number := board.rounds[worker]):
                cells, key = board.marks[worker], self._index.key(name, board.moduli[worker])
                is_marked = _is_fresh(cells[key % MARKS], number)
                is_marked = is_marked and _is_fresh(cells[(key >> _SHIFT) % MARKS], number)
                if not is_marked and board.rounds[worker] == number:
                    continue
            found.append(worker)
        return found

    def renew(self, in_memory: Iterable[Iterable[str]]) -> None:
        """Take one step of a round. The first round is done at once, as no mark counts before."""
        if self._round is None:
            self._mark_keys(self._begin_round(in_memory))
        elif self._mark_keys(islice(self._round, _BUCKETS_A_STEP)):
            return
        number = self._board.rounds[self._share.worker] + 1
        self._mark = number % _NUMBERS + 1
        self._round = self._begin_round(in_memory)
        finish_writes()
        self._board.rounds[self._share.worker] = number

    def _begin_round(self, in_memory: Iterable[Iterable[str]]) -> Iterator[list[int]]:
        for names in (*in_memory, self._ledger.unarchived_names):
            for name in names:
                self.mark(name)
        return self._index.keys_by_bucket()

    def _mark_key(self, key: int) -> None:
        self._cells[key % MARKS] = self._cells[(key >> _SHIFT) % MARKS] = self._mark

    def _mark_keys(self, buckets: Iterable[list[int]]) -> bool:
        """Returns whether there was any bucket."""
        cells, mark, found = self._cells, self._mark, False
        for keys in buckets:
            found = True
            for key in keys:
                cells[key % MARKS] = cells[(key >> _SHIFT) % MARKS] = mark
        return found


def _is_fresh(cell: int, finished_rounds: int) -> bool:
    return cell > 0 and (finished_rounds + 2 - cell) % _NUMBERS <= 2
