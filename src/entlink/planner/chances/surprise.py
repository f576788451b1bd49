"""How many times more hand-overs have been missed than their times alone would suggest."""

import math

from entlink.model.names import app_of
from entlink.model.time import MS, SECOND
from entlink.planner.fading import Fading

_STALL_NS = 50 * MS
"""Misses this close together have one cause, and count once."""
_FORGOTTEN = 0.01
_LUCK = 3
"""Misses within so many standard deviations of those expected may be bad luck, and count gently."""
_CROWDED_LUCK = 8
"""On a crowded machine they come in spells, whichever application's orders are under way."""
_PRIOR, _CROWDED_PRIOR = 1.0, 4.0
"""The times count as much as so many misses seen. Waits for a CPU also show slow applications."""
_MOST_FOR_LINK, _MOST_FOR_FLOW = 8.0, 10_000.0
_FLOW_MEMORY_NS = 120 * SECOND
_LEAST_SPELL_NS = 2 * SECOND
_BACK_OFF = 3
"""A spell of misses is expected to go on for so many times as long as it has lasted."""
_SPELL_GAP = 2
"""Misses are of one spell if at most so many orders were admitted from one to the next."""


class LinkSurprise:
    def __init__(self, memory_ns: int) -> None:
        self._stall_ends = 0
        self._missed: dict[str, Fading] = {}  # by application, which may order from both ends
        self._expected = Fading(memory_ns)

    def value(self, flow: str, now: int, *, crowded: bool = False) -> float:
        """The other application that has missed most may be slow itself, and is left out."""
        if not self._missed:
            return 1.0
        misses = {app: missed.value(now) for app, missed in self._missed.items()}
        missed = misses.pop(app_of(flow), 0.0) + sum(sorted(misses.values())[:-1])
        return min(_ratio(missed, self._expected.value(now), crowded), _MOST_FOR_LINK)

    def expect(self, risk: float, now: int) -> None:
        self._expected.add(risk, now)

    def missed(self, flow: str, now: int) -> None:
        if now < self._stall_ends:
            return
        self._stall_ends = now + _STALL_NS
        self._missed = {app: m for app, m in self._missed.items() if m.value(now) > _FORGOTTEN}
        self._missed.setdefault(app_of(flow), Fading(self._expected.window_ns)).add(1, now)


class FlowSurprise:
    """An application that was slow for a moment cannot, once refused, show that it has recovered.

    So a spell of misses soon counts as one. If the flow then misses again, the spell goes on, and
    counts in full for longer.
    """

    def __init__(self) -> None:
        self._expected = Fading(_FLOW_MEMORY_NS)
        self._earlier = Fading(_FLOW_MEMORY_NS)  # misses up to the latest spell's first
        self._repeats = Fading(_FLOW_MEMORY_NS)  # and those after it
        self._spell_began = self._spell_ends = self._stall_ends = 0
        self._admitted = 0  # since the last miss

    def value(self, now: int, *, crowded: bool = False) -> float:
        if not self._spell_ends:
            return 1.0
        missed = self._earlier.value(now) + self._counted_repeats(now)
        return min(_ratio(missed, self._expected.value(now), crowded), _MOST_FOR_FLOW)

    def expect(self, risk: float, now: int) -> None:
        self._expected.add(risk, now)
        self._admitted += 1

    def missed(self, now: int) -> None:
        if now < self._stall_ends:
            return
        if self._spell_ends and self._admitted <= _SPELL_GAP:
            self._repeats.add(1, now)
        else:
            self._earlier.add(1 + self._counted_repeats(now), now)
            self._spell_began, self._repeats = now, Fading(_FLOW_MEMORY_NS)
        self._spell_ends = now + max(_BACK_OFF * (now - self._spell_began), _LEAST_SPELL_NS)
        self._stall_ends, self._admitted = now + _STALL_NS, 0

    def _counted_repeats(self, now: int) -> float:
        return self._repeats.value(now) if now < self._spell_ends else 0.0


def _ratio(missed: float, expected: float, crowded: bool) -> float:
    if missed <= expected:
        return 1.0
    luck, prior = (_CROWDED_LUCK, _CROWDED_PRIOR) if crowded else (_LUCK, _PRIOR)
    if missed > expected + luck * math.sqrt(expected):
        prior /= max(missed, 1.0) ** 5  # one proves little, but several do
    return (missed + prior) / (expected + prior)
