"""One epoch's heralds of stored pairs, held back for as long as the lead allows."""

from bisect import bisect_right
from typing import NamedTuple

from entlink.model.time import NEVER
from entlink.station.optics import Optics
from entlink.wire.station_messages import MAX_BATCH, Herald


class Wishes(NamedTuple):
    """The lead's `Arm.report_at` and `Arm.report_within_ns`."""

    report_at: int = 0
    within_ns: int = 0


class StoredHeralds:
    def __init__(self, optics: Optics) -> None:
        self._optics = optics
        self._unreported: list[Herald] = []
        self.count = 0

    def add(self, herald: Herald) -> None:
        self._unreported.append(herald)
        self.count += 1

    def take(self, as_of: int) -> list[Herald]:
        stop = bisect_right(self._unreported, as_of, key=lambda herald: herald.at)
        taken = self._unreported[:stop]
        del self._unreported[:stop]
        return taken

    def due_at(self, wishes: Wishes, keep_until: int, attempts_until: int | None = None) -> int:
        """When the next report is due, if successes are stored until `attempts_until`."""
        unreported = self._unreported
        if attempts_until is None and not unreported:
            return NEVER
        reported = self.count - len(unreported)
        enough = min(max(min(wishes.report_at, keep_until) - reported, 1), MAX_BATCH)
        delay_ns = self._optics.delay_ns
        by_age = self._time_of(1, attempts_until) + max(wishes.within_ns, delay_ns)
        if attempts_until is not None:
            attempts_until = min(attempts_until, by_age)
        return min(by_age, self._time_of(enough, attempts_until) + delay_ns, NEVER)

    def _time_of(self, ordinal: int, attempts_until: int | None) -> int:
        """The attempt time of an unreported pair, from 1, which may be yet to come."""
        if ordinal <= len(self._unreported):
            return self._unreported[ordinal - 1].at
        if attempts_until is None:
            return NEVER
        return self._optics.forecast_stored(ordinal - len(self._unreported), attempts_until)
