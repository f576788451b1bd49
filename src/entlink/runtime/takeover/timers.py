"""Ends the notices in etcd that were to last only for a time, such as a host's minute of rest.

Each hangs on a lease. But a new leader of etcd gives every lease its whole time again.
"""

from entlink.runtime.config.board import Board


class Timers:
    def __init__(self) -> None:
        self._ends_at_s: dict[int, float] = {}

    def end_overdue(self, board: Board, leases: frozenset[int], now_s: float) -> None:
        known = self._ends_at_s
        self._ends_at_s = {each: known.get(each) or now_s + board.term_s(each) for each in leases}
        for lease, ends_at_s in self._ends_at_s.items():
            if ends_at_s < now_s:
                board.revoke(lease)
