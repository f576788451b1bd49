"""When a link stores pairs that nobody has ordered yet, and how closely it follows its heralds.

Hardware with cut-off timers stores them for nothing, after any order that could use them. Halves
that the lead watches, and prompt heralds, make admission sharper, but cost messages whether or not
an order comes. So they are bought only on links that are busy, and that have been refusing orders.
"""

from typing import NamedTuple

from entlink.model.orders import Reason
from entlink.model.time import MS, SECOND
from entlink.planner.backlog import Entry
from entlink.planner.fading import Fading
from entlink.planner.interface import View
from entlink.planner.scheduling.cutoffs import cutoff_ns

BUSY = 0.25
THRONGED = 0.6
OVERLOADED = 1.15
"""Fractions of the link that stored orders ask for."""
SOME_REFUSALS = 0.3
MANY_REFUSALS = 3.0
"""Counted over about 10 s. Some will warm a busy link, and many will warm any."""
REACH = 4
"""Warm halves can save an order whose risk is up to this many times what it accepts."""
WANTED_NS = 30 * SECOND
"""For how long after an order the next one is expected."""
MIN_TICK_NS = 10 * MS
MAX_LIFE_NS = 60 * SECOND
PATIENCE = 6
"""About this many successes may go unreported on a busy link."""
MAX_PATIENCE_NS = 100 * MS


class Warm(NamedTuple):
    life_ns: int
    tick_ns: int
    """About how often expired halves are dropped, at most."""


class Warmth:
    def __init__(self, rate: float) -> None:
        self.demand = Fading(3 * SECOND)
        """The fraction of the link that stored orders have lately asked for."""
        self._rate = rate
        self._refusals = Fading(10 * SECOND)
        self._life_ns = 0
        self._cutoff_ns = self._wanted_until = 0

    def asked(self, cost_ns: float, now: int) -> None:
        self.demand.add(min(cost_ns / self.demand.window_ns, 0.2), now)

    def wanted(self, entry: Entry, view: View) -> None:
        """The next order is taken to be like this one."""
        self._cutoff_ns, self._wanted_until = cutoff_ns(entry, view), view.now + WANTED_NS

    def cutoff_ns(self, now: int) -> int:
        return self._cutoff_ns if now < self._wanted_until else 0

    def refused(
        self, entry: Entry, reason: Reason, chance: float, queue: list[Entry], view: View
    ) -> None:
        terms, now = entry.job.terms, view.now
        near = 1 - chance < min(REACH * (1 - terms.confidence), 0.5)
        busy = reason in (Reason.OVERLOADED, Reason.OVER_SHARE)
        if not (busy or (reason is Reason.HOPELESS and near)):
            return
        self.wanted(entry, view)
        # Watching adds little where orders only collide now and then, on a memory that was warm.
        collided = entry.is_set and bool(queue) and all(other.stored for other in queue)
        if collided and view.has_cutoffs and self.demand.value(now) < THRONGED:
            return
        if entry.life_ns > 8 * view.handover_ns:
            self._refusals.add(min(1, 1.5 * MANY_REFUSALS - self._refusals.value(now)), now)
            self._life_ns = min(entry.life_ns, MAX_LIFE_NS)

    def warm(self, now: int) -> Warm | None:
        """How the lead should itself keep the memory, if at all."""
        refusals, demand = self._refusals.value(now), self.demand.value(now)
        if refusals < (SOME_REFUSALS if demand > BUSY else MANY_REFUSALS):
            return None
        life_ns = self._life_ns
        tick_ns = life_ns // 8 if demand > OVERLOADED else life_ns // 3
        return Warm(life_ns, min(max(tick_ns, MIN_TICK_NS), life_ns // 2))

    def patience_ns(self, queued: int, now: int) -> int:
        """How long a success may go unreported. Admission is only as good as its knowledge."""
        demand = self.demand.value(now)
        if demand > OVERLOADED:
            return int(1 / self._rate)
        return int(PATIENCE / self._rate) if demand > BUSY or queued > 1 else MAX_PATIENCE_NS
