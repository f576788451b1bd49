"""Notices a link that goes on admitting orders, and makes no pair for any."""

import math

from entlink.model.recent import Recent
from entlink.model.time import SECOND
from entlink.wire.records import Record

_FAILURES, _REMEMBERED, _SHOWS_MS, _LASTS_NS = 4, 64, 3000, 30 * SECOND
_LUCK = 1e-6
Progress = tuple[int, int, int]
"""The link's epoch, the time of its last herald, and how many measured batches it has had."""


class FruitlessSpell:
    """Only orders that were admitted after the first failure count, as an outage admits none."""

    def __init__(self) -> None:
        self._progress: Progress | None = None
        self._began_ms = self._admitted_ms = self._last_at = 0
        self._risks = Recent[int, float](_REMEMBERED)  # by each order's first stamp

    def failed(self, record: Record, progress: Progress, now_ms: int, now: int) -> None:
        """An order has met its deadline, although both its applications were reading."""
        if progress != self._progress:
            self._progress, self._began_ms, self._admitted_ms = progress, now_ms, 0
            self._risks = Recent(_REMEMBERED)
        elif record.admitted_ms >= self._began_ms and record.opened not in self._risks:
            self._risks.put(record.opened, 1 - record.chance, now)
            self._admitted_ms, self._last_at = max(self._admitted_ms, record.admitted_ms), now

    def shows(self, progress: Progress, now: int) -> bool:
        risks = [risk for _, risk in self._risks.items()]
        return (
            progress == self._progress
            and now - self._last_at < _LASTS_NS
            and len(risks) >= _FAILURES
            and math.prod(risks) < _LUCK
            and self._admitted_ms - self._began_ms >= _SHOWS_MS
        )
