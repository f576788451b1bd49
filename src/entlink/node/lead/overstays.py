"""Which flows keep qubits for longer than their terms say, by taking or releasing pairs late."""

import math
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from entlink.model.time import MS, SECOND
from entlink.node.limits import HANDOVER_LIMIT_NS
from entlink.node.recent import Recent

OVERSTAY_NS = 20 * MS
"""Less than this is a lag, which slows the link but is no hoarding."""
LAG_NS = 3 * MS // 2
"""Less than this is an ordinary delay, which every chance allows for."""
_FAULT_NS = HANDOVER_LIMIT_NS + 2 * OVERSTAY_NS
"""A running node has reclaimed them by then, so this is no application's doing."""
_OVERSTAY_SAMPLES, _LAG_SAMPLES = 16, 64
_STALE = 8
_MEMORY_NS = 30 * SECOND
_MAX_COMMITS = _MAX_FLOWS = 256


class Lateness(NamedTuple):
    """What to expect of a flow's next commit. The fields are those of `Job`."""

    overstay_ns: int = 0
    lag_ns: int = 0
    lag_spread_ns: int = 0


_PROMPT = Lateness()


@dataclass(slots=True, eq=False)
class _Commit:
    flow: str
    made_at: int
    due_at: int
    late_ns: int = 0
    """At the later end, of those heard from. A qubit attempts again only when both are free."""
    sampled: bool = False

    def overlaps(self, other: "_Commit") -> bool:
        return -other.late_ns <= other.due_at - self.due_at <= self.late_ns


@dataclass(slots=True, eq=False)
class _Flow:
    commits: deque[_Commit]
    expected: Lateness = _PROMPT
    news: int = 0
    """Changes since that was worked out. A few among many commits are not worth the CPU."""


class Overstays:
    def __init__(self) -> None:
        self._commits = Recent[int, _Commit](_MAX_COMMITS)
        self._flows = Recent[str, _Flow](_MAX_FLOWS)  # those that have been late

    def committed(self, stamp: int, flow: str, now: int, due_at: int) -> None:
        self._commits.put(stamp, _Commit(flow, now, due_at), due_at)

    def freed(self, stamp: int, now: int) -> None:
        """One end's qubits of a commit have just been freed."""
        self._commits.forget_before(now - _MEMORY_NS)
        self._flows.forget_before(now - _MEMORY_NS)
        if commit := self._commits.get(stamp):
            self._note(commit, now - commit.due_at)

    def held(self, stamp: int, held_ns: int) -> None:
        """The same, heard of afterwards."""
        if commit := self._commits.get(stamp):
            self._note(commit, commit.made_at + held_ns - commit.due_at)

    def expected(self, name: str, now: int, jitter_ns: int = 0) -> Lateness:
        """Less what hand-overs that vary by `jitter_ns` explain, as chances allow for those."""
        if (flow := self._flows.get(name)) is None:
            return _PROMPT
        while flow.commits and flow.commits[0].due_at < now - _MEMORY_NS:
            flow.commits.popleft()
            flow.news += 1
        if flow.news * _STALE > len(flow.commits):
            flow.expected, flow.news = _lateness(list(flow.commits)), 0
        overstay_ns, mean, spread = flow.expected
        explained = min(spread, max(jitter_ns - LAG_NS, 0))
        mean -= explained // 2  # by about so much, jitter puts a mean above the usual time
        spread = math.isqrt(spread**2 - explained**2)
        if mean + spread <= LAG_NS:
            return Lateness(overstay_ns)
        return Lateness(0, _coarse(max(mean, 1)), _coarse(spread))

    def _note(self, commit: _Commit, late_ns: int) -> None:
        flow = self._flows.get(commit.flow)
        if late_ns > _FAULT_NS or not (flow or late_ns > LAG_NS):
            return
        flow = flow or _Flow(deque(maxlen=_LAG_SAMPLES))
        if not commit.sampled:
            flow.commits.append(commit)
        commit.late_ns, commit.sampled = max(commit.late_ns, late_ns), True
        flow.news += _LAG_SAMPLES if late_ns > OVERSTAY_NS else 1
        self._flows.put(commit.flow, flow, commit.due_at)


def _lateness(commits: list[_Commit]) -> Lateness:
    """One late commit makes no overstay, and one pause no lag, however many commits it held up."""
    late = [commit for commit in commits if commit.late_ns]
    if len(late) < 2:
        return _PROMPT
    long_ns = sorted([commit.late_ns for commit in commits[-_OVERSTAY_SAMPLES:]])[-2]
    if long_ns > OVERSTAY_NS:
        return Lateness(overstay_ns=long_ns)
    worst = max(late, key=lambda commit: commit.late_ns)
    most_ns = min(max([c.late_ns for c in late if not c.overlaps(worst)], default=0), OVERSTAY_NS)
    lags = [min(commit.late_ns, most_ns) for commit in late]
    mean = sum(lags) / len(commits)
    spread = math.sqrt(max(sum([lag * lag for lag in lags]) / len(commits) - mean * mean, 0))
    mean += spread / math.sqrt(len(commits))  # its error repeats in every hold
    return Lateness(0, round(mean), round(spread))


def _coarse(ns: int) -> int:
    """So that orders share forecasts."""
    step = MS // 2
    return math.ceil(ns / step) * step
