"""Notices a link that goes on admitting orders, and makes no pair for any."""

from entlink.model.time import SECOND

_FAILURES, _SHOWS_MS, _LASTS_NS = 4, 3000, 30 * SECOND
_LUCK = 1e-6
Progress = tuple[int, int]
"""The link's epoch, and the pairs that orders from this end have had."""


class FruitlessSpell:
    """Only orders that were admitted after the first failure count, as an outage admits none."""

    def __init__(self) -> None:
        self._progress: Progress | None = None
        self._began_ms = self._admitted_ms = self._failures = self._last_at = 0
        self._luck = 1.0

    def failed(
        self, progress: Progress, chance: float, admitted_ms: int, now_ms: int, now: int
    ) -> None:
        """An order has met its deadline."""
        if progress != self._progress:
            self._progress, self._began_ms = progress, now_ms
            self._admitted_ms, self._failures, self._luck = 0, 0, 1.0
        elif admitted_ms >= self._began_ms:
            self._failures, self._luck = self._failures + 1, self._luck * (1 - chance)
            self._admitted_ms, self._last_at = max(self._admitted_ms, admitted_ms), now

    def shows(self, progress: Progress, now: int) -> bool:
        return (
            progress == self._progress
            and now - self._last_at < _LASTS_NS
            and self._failures >= _FAILURES
            and self._luck < _LUCK
            and self._admitted_ms - self._began_ms >= _SHOWS_MS
        )
