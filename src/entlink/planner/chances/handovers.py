"""What a link's recent hand-overs say about the chance that the next comes too late.

The lead times a hand-over only as far as the disks. It learns of slow applications from misses.
"""

import math

from entlink.model.time import MS, SECOND
from entlink.planner.fading import Fading
from entlink.planner.interface import View

NORMAL_NS = 1_300_000
FIBRE_NS_PER_KM = 5_000
SLOWER_SHARE = 0.004
"""How many hand-overs are slower than the slowest that the link has lately expected."""
MEMORY_NS = 10 * SECOND
STALL_NS = 50 * MS
"""Misses this close together have one cause, and count once."""
_FORGOTTEN = 0.01
_LUCK = 3
"""Misses within so many standard deviations of those expected may be bad luck, and count gently."""
_CROWDED_LUCK = 8
"""On a crowded machine they come in spells, whichever application's orders are under way."""
_PRIOR, _CROWDED_PRIOR = 1.0, 4.0
"""The times count as much as so many misses seen. Waits for a CPU also show slow applications."""


class Surprise:
    """How many times more hand-overs have been missed than their times alone would suggest."""

    def __init__(self, memory_ns: int, most: float) -> None:
        self._most = most
        self._stall_ends = 0
        self._missed: dict[str, Fading] = {}  # by application, which may order from both ends
        self._expected = Fading(memory_ns)

    def value(self, flow: str, now: int, *, crowded: bool = False) -> float:
        """The other application that has missed most may be slow itself, and is left out."""
        if not self._missed:
            return 1.0
        misses = {app: missed.value(now) for app, missed in self._missed.items()}
        missed = misses.pop(_application(flow), 0.0) + sum(sorted(misses.values())[:-1])
        if not missed:
            return 1.0
        expected = self._expected.value(now)
        luck, prior = (_CROWDED_LUCK, _CROWDED_PRIOR) if crowded else (_LUCK, _PRIOR)
        if missed > expected + luck * math.sqrt(expected):
            prior /= max(missed, 1.0) ** 5  # one proves little, but several do
        return min(max((missed + prior) / (expected + prior), 1.0), self._most)

    def expect(self, risk: float, now: int) -> None:
        self._expected.add(risk, now)

    def missed(self, flow: str, now: int) -> None:
        if now < self._stall_ends:
            return
        self._stall_ends = now + STALL_NS
        self._missed = {app: m for app, m in self._missed.items() if m.value(now) > _FORGOTTEN}
        self._missed.setdefault(_application(flow), Fading(self._expected.window_ns)).add(1, now)


def flow_surprise() -> Surprise:
    return Surprise(120 * SECOND, most=10_000.0)


def _application(flow: str) -> str:
    return flow.partition("/")[2]


def beyond(slowest_ns: float, window_ns: float) -> float:
    """The chance of taking longer, with no surprise. It falls with the third power."""
    return SLOWER_SHARE * (slowest_ns / window_ns) ** 3


class Handovers:
    def __init__(self, km: float) -> None:
        usual_ns = NORMAL_NS + int(2 * km * FIBRE_NS_PER_KM)
        self.at_best = (usual_ns, 2 * usual_ns + MS // 2)
        """The usual and the slow time when nothing is in trouble."""
        self.slowest = Fading(MEMORY_NS)
        self.surprise = Surprise(MEMORY_NS, most=8.0)

    def observe(self, view: View) -> None:
        usual_ns, slow_ns = self.at_best
        self.at_best = min(usual_ns, view.handover_ns), min(slow_ns, view.slow_handover_ns)
        # A bad spell counts for a while, but must not stop a link that has recovered.
        self.slowest.clamp(view.slow_handover_ns, 2 * view.slow_handover_ns, view.now)

    def slowest_ns(self, view: View) -> float:
        return max(self.slowest.value(view.now), view.crowded_handover_ns)
