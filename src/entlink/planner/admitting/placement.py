"""Where a new order can go in the queue without making any stated chance false."""

from typing import NamedTuple

from entlink.model.time import MS
from entlink.planner.backlog import Entry
from entlink.planner.chances.forecast import Forecast, Outlook

SPARE = 0.2
SPARE_NS = 200 * MS
"""What a greedy flow must leave an order that it passes: part of its time, and this much more."""


class Toll(NamedTuple):
    """What an entry gives up when another goes ahead of it."""

    entry: Entry
    delay_ns: float
    risk: float


class Placement(NamedTuple):
    position: int
    outlook: Outlook
    tolls: list[Toll]
    wanted_allowance: float
    """What those that it could not pass lacked, if their confidence had room for it."""


class Placer:
    """Tries new entries against one queue."""

    def __init__(self, forecast: Forecast, queue: list[Entry]) -> None:
        self._forecast = forecast
        self._queue = queue
        self._before: list[Outlook] | None = None

    def place(self, entry: Entry, max_risk: float, *, greedy: bool = False) -> Placement:
        """Earliest deadline first, but never ahead of an entry that cannot afford it.

        Stored orders go ahead of measured ones wherever both can meet their deadlines that way.
        A `greedy` entry passes only those that keep time to spare for other flows.
        """
        queue, deadline = self._queue, entry.job.deadline
        after_kin = after_earlier = after_stored = 0
        for index, other in enumerate(queue, 1):
            if other.job.deadline <= deadline:
                after_earlier = index
                if other.stored == entry.stored:
                    after_kin = index
            if other.stored:
                after_stored = index
        if not entry.stored and after_stored > after_earlier:
            placement = self._from(after_stored, entry, greedy)
            if placement.outlook.risk(entry.reserve_ns) < min(max_risk, 1e-4):
                return placement
        return self._from(after_kin if entry.stored else after_earlier, entry, greedy)

    def at(self, index: int, entry: Entry, greedy: bool = False) -> tuple[Placement, int]:
        """The entry at `index`, and the index after the last entry that cannot afford that."""
        queue = self._queue
        outlooks = self._forecast.walk([*queue[:index], entry, *queue[index:]])
        if index < len(queue) and self._before is None:
            self._before = self._forecast.walk(queue)
        tolls, blocked, wanted = [], index, 0.0
        for position in range(index, len(queue)):
            assert self._before is not None
            other, before, after = queue[position], self._before[position], outlooks[position + 1]
            delay_ns, harm = max(after.finish.usual_limit - before.finish.usual_limit, 0.0), 0.0
            if greedy and delay_ns:
                spare_ns = max(other.reserve_ns, SPARE * after.due_ns + SPARE_NS)
                if after.risk(spare_ns) > other.allowance:
                    blocked = position + 1
                tolls.append(Toll(other, 0.0, after.risk(other.reserve_ns)))
                continue
            if delay_ns > other.reserve_ns and (risk := after.risk()):
                harm = max(risk - before.risk(), 0.0)
                if harm > other.allowance:
                    blocked = position + 1
                    if risk < 1 - other.job.terms.confidence:
                        wanted = max(wanted, harm)
            # Spread adds up more slowly than means do, so only part of it is charged.
            tolls.append(
                Toll(other, (delay_ns + max(after.finish.mean - before.finish.mean, 0)) / 2, harm)
            )
        return Placement(index, outlooks[index], tolls, wanted), blocked

    def affords_trickle(self, entry: Entry, placement: Placement) -> bool:
        """Whether those in front of a new measured order can spare its least pairs, as tolls."""
        queue, index = self._queue, placement.position
        walk = self._forecast.walk
        pairs = zip(walk(queue), walk([*queue[:index], entry, *queue[index:]]), strict=False)
        for other, (before, after) in zip(queue[:index], pairs, strict=False):
            if (delay_ns := before.due_ns - after.due_ns) > 0:
                harm = after.risk() - before.risk() if delay_ns > other.reserve_ns else 0.0
                if harm > other.allowance:
                    return False
                placement.tolls.append(Toll(other, delay_ns, harm))
        return True

    def _from(self, index: int, entry: Entry, greedy: bool) -> Placement:
        placement, blocked = self.at(index, entry, greedy)
        if blocked == index:
            return placement
        wanted = placement.wanted_allowance
        placement, still_blocked = self.at(blocked, entry, greedy)
        if still_blocked != blocked:
            placement, _ = self.at(len(self._queue), entry)
        return placement._replace(wanted_allowance=wanted)


def charge(placement: Placement) -> None:
    """Make the entries that are passed pay for it."""
    for entry, delay_ns, risk in placement.tolls:
        entry.reserve_ns = max(entry.reserve_ns - delay_ns, 0.0)
        entry.allowance -= risk
