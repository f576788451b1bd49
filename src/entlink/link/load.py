"""How late one process runs, and whose orders it refuses for that."""

import math

from entlink.model.delays import MEMORY_NS, Samples, coarse
from entlink.model.recent import Recent
from entlink.model.time import MS, SECOND

SMOOTHING_NS = MEMORY_NS // 5
LATE_NS = MS
"""A process that runs no later than this limits nobody."""
RATE_WHEN_LATE = 2000
"""Orders a second for each unit of weight at that point. It falls as the cube of the delay."""
BURST = 2
_REMEMBERED_FLOWS = 16_384


class Load:
    """Every process turns the same delay into the same limit, so a full machine cuts its heaviest
    users first, on whichever node they are. The limit has no memory, and so lifts with its cause.
    """

    def __init__(self) -> None:
        self.syncs = Samples(in_spells=True)
        self._mean_ns = 0.0
        self._at = 0
        self._paid_until = Recent[str, int](_REMEMBERED_FLOWS)

    def waited(self, ns: int, now: int) -> None:
        """A timer ran this late. A busy machine sets off many, and one pause counts for little."""
        mean_ns, weight = self.queueing_ns(now), min((now - self._at) / SMOOTHING_NS, 0.5)
        ns = min(ns, int(8 * mean_ns) + 4 * LATE_NS)
        self._mean_ns, self._at = mean_ns + (ns - mean_ns) * max(weight, 0.01), now

    def queueing_ns(self, now: int) -> float:
        idle_ns = now - self._at - SMOOTHING_NS
        return self._mean_ns * math.exp(-idle_ns / SMOOTHING_NS) if idle_ns > 0 else self._mean_ns

    def reported_ns(self, now: int) -> int:
        queueing_ns = self.queueing_ns(now)
        return coarse(queueing_ns) if queueing_ns > LATE_NS else 0

    def wait_ns(self, flow: str, weight: float, elsewhere_ns: int, now: int) -> int:
        """0 if the flow may order now, which this counts. Otherwise when it may."""
        queueing_ns = max(self.queueing_ns(now), elsewhere_ns)
        if queueing_ns <= LATE_NS:
            return 0
        cost_ns = min(int(SECOND * (queueing_ns / LATE_NS) ** 3 / RATE_WHEN_LATE / weight), SECOND)
        paid_until = min(max(self._paid_until.get(flow) or now, now), now + BURST * cost_ns)
        if (wait_ns := paid_until - now - (BURST - 1) * cost_ns) > 0:
            return wait_ns
        self._paid_until.put(flow, paid_until + cost_ns, now)
        return 0
