"""Answers that wait for one link's disks, each for a limited time."""

from bisect import insort
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass

from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.model.counts import count_down
from entlink.model.limits import MAX_OPEN_PER_APPLICATION
from entlink.model.time import SECOND
from entlink.node.connection import ClientConnection

PATIENCE_NS = 3 * SECOND
"""This is less than a client's usual time-out."""


@dataclass(slots=True, eq=False)
class _Wait:
    name: str
    connection: ClientConnection
    is_done: Callable[[LinkOrder], bool]
    answer: Callable[[bool, int], None]
    until: int


class DiskWaits:
    def __init__(self, end: End) -> None:
        self.by_order: dict[str, list[_Wait]] = {}
        self._end = end
        self._by_age: deque[_Wait] = deque()  # It includes waits that are over.
        self._by_app: Counter[str] = Counter()

    def add(
        self,
        order: LinkOrder,
        connection: ClientConnection,
        is_done: Callable[[LinkOrder], bool],
        answer: Callable[[bool, int], None],
        now: int,
    ) -> None:
        """`answer` is called once, and is told whether `is_done` came true in time."""
        if (done := is_done(order)) or self._by_app[connection.app] >= MAX_OPEN_PER_APPLICATION:
            answer(done, now)
            return
        order.inflate()
        self._end.replica.hasten()
        wait = _Wait(order.name, connection, is_done, answer, now + PATIENCE_NS)
        self.by_order.setdefault(order.name, []).append(wait)
        insort(self._by_age, wait, key=lambda each: each.until)
        self._by_app[connection.app] += 1
        self._end.alarms[self._give_up, None] = self._by_age[0].until

    def review(self, order: LinkOrder, now: int) -> None:
        for wait in list(self.by_order.get(order.name, ())):
            if wait.is_done(order):
                self._finish(wait, True, now)

    def _give_up(self, _: None, now: int) -> None:
        waits = self._by_age
        while waits and waits[0].until <= now:
            self._finish(waits.popleft(), False, now)
        if waits:
            self._end.alarms[self._give_up, None] = waits[0].until

    def _finish(self, wait: _Wait, done: bool, now: int) -> None:
        if wait in (waits := self.by_order.get(wait.name, [])):
            waits.remove(wait)
            if not waits:
                del self.by_order[wait.name]
            count_down(self._by_app, wait.connection.app)
            wait.answer(done, now)
