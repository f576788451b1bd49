"""One epoch's heralds of stored pairs, held back for as long as the lead allows."""

from bisect import bisect_right
from operator import attrgetter

from entlink.model.time import NEVER
from entlink.station.optics import Optics
from entlink.wire.station_messages import MAX_BATCH, Arm, Herald

_ATTEMPT_TIME = attrgetter("at")


class StoredHeralds:
    def __init__(self, optics: Optics) -> None:
        self._optics = optics
        self.unreported: list[Herald] = []
        self.count = 0
        self.held_until = 0
        """No report is due before then, so that halves which were claimed together stay so."""

    def add(self, herald: Herald) -> None:
        self.unreported.append(herald)
        self.count += 1

    def take(self, as_of: int) -> list[Herald]:
        stop = bisect_right(self.unreported, as_of, key=_ATTEMPT_TIME)
        taken = self.unreported[:stop]
        del self.unreported[:stop]
        return taken

    def due_at(self, wishes: Arm, keep_until: int, attempts_until: int | None = None) -> int:
        """When the next report is due, if successes are stored until `attempts_until`."""
        return max(self._wished_at(wishes, keep_until, attempts_until), self.held_until)

    def _wished_at(self, wishes: Arm, keep_until: int, attempts_until: int | None) -> int:
        optics, unreported = self._optics, self.unreported
        if unreported:
            first_at = unreported[0].at
        elif attempts_until is not None:
            first_at = optics.forecast_stored(1, attempts_until)
            if first_at == NEVER:
                return NEVER
        else:
            return NEVER
        waiting = len(unreported)
        enough = min(min(wishes.report_at, keep_until) - (self.count - waiting), MAX_BATCH)
        delay_ns = optics.delay_ns
        if enough <= 1 or wishes.report_within_ns <= delay_ns:
            return first_at + delay_ns
        by_age = first_at + wishes.report_within_ns
        if enough <= waiting:
            enough_at = unreported[enough - 1].at
        elif attempts_until is not None:
            enough_at = optics.forecast_stored(enough - waiting, min(attempts_until, by_age))
        else:
            return by_age
        return min(by_age, enough_at + delay_ns)
