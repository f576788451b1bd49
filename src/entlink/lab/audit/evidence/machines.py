"""What the nodes' disks and CPUs were like, as measured from outside the service."""

from collections import defaultdict
from statistics import median, median_high

from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.evidence.history import History
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.spells import Interval, Spells
from entlink.lab.audit.records import Timed

BUSY, FULL = 0.4, 0.9
"""CPUs whose load is under the first have time to spare, and those over the second have none."""
WAITS_PER_SAVE, SLOWEST_SAVE_NS = 4, 20 * MS
"""A save and its news wake so many threads. It never gets the blame for more than this."""
_ALL = "*"


class Machines:
    """Times are on the reference clock."""

    def __init__(self, history: History, clocks: Clocks) -> None:
        self.chore_ns = median_high([timed.chore_ns for timed in history.timings] or [0])
        self._timings: defaultdict[str, list[Timed]] = defaultdict(list)
        for timed in history.timings:
            for node in timed.nodes or (_ALL,):
                self._timings[node].append(timed)
        spells: defaultdict[tuple[str, float], list[Interval]] = defaultdict(list)
        foreign: defaultdict[str, list[Interval]] = defaultdict(list)
        for origin, load in history.loads:
            spell = clocks.earliest(origin + load.t), clocks.latest(origin + load.until)
            for node in (load.nodes or (_ALL,)) * load.is_foreign:
                foreign[node].append(spell)
            for level in (level for level in (0, BUSY, FULL) if load.share >= level):
                for node in load.nodes or (_ALL,):
                    if level < FULL or load.is_foreign:
                        spells[node, level].append(spell)
        self._at_least = {key: Spells(each) for key, each in spells.items()}
        self._foreign = foreign

    def foreign_load(self, node: str) -> Spells:
        """When other work than the run's own made most of the load on the node's machine."""
        return Spells((*self._foreign[node], *self._foreign[_ALL]))

    def save_s(self, link: str, answer_s: float | None) -> float:
        """The usual time of a sync at the slower end, or 0 if none was timed.

        An acknowledgement includes one, so `answer_s` bounds it. Without any, no wait counts.
        """
        waits = 0 if answer_s is None else WAITS_PER_SAVE
        ends = (self._timings[node] + self._timings[_ALL] for node in link.split(":"))
        save_ns = max(median([t.sync_ns + waits * t.wait_ns for t in end] or [0]) for end in ends)
        save_s = min(save_ns, SLOWEST_SAVE_NS) / SECOND
        return save_s if answer_s is None else min(save_s, answer_s)

    def lacked_cpu(self, link: str, at: int, span_ns: int) -> bool | None:
        """Whether other work filled an end's CPUs within that span of `at`.

        None if that is unclear, or if the service kept them busy itself: it may just be slow.
        """

        def reached(level: float, span_ns: int) -> list[bool]:
            return [
                any(
                    spells.touch(at - span_ns, at + span_ns)
                    for scope in (node, _ALL)
                    if (spells := self._at_least.get((scope, level)))
                )
                for node in link.split(":")
            ]

        if any(reached(FULL, span_ns)):
            return True
        return None if any(reached(BUSY, span_ns)) or not all(reached(0, 0)) else False
