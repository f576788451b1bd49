"""Measured delays. They are rounded to a few steps, so that what rests on them can be cached."""

from array import array
from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

from entlink.model.time import MS, NEVER, SECOND, US

STEP = 2 ** (1 / 3)
MEMORY_NS = 3 * SECOND // 2
"""After this long without a sample, a delay that nothing can probe is forgotten."""
ONE_WAY = 0.6
"""Of a round trip: one hop, and the doubt that it leaves about the other's clock."""
_STEPS = [0, *(int(STEP**power) for power in range(192))]
_BETWEEN_STEPS = [1, *(STEP ** (power + 0.5) for power in range(191))]
_SMALL_NS = 3 * MS
"""Delays below this are worked out again only now and then, unless a sample is clearly slower."""
_SAMPLES, _LONG_RUN = 32, 96
_FAR = 4
_SAVES_STEP_NS, _SAVES_WOBBLE_NS = MS // 4, MS


class Delay(NamedTuple):
    usual_ns: int = 0
    """The mean, with the slowest counted as `slow_ns`."""
    slow_ns: int = 0
    """About one in ten takes longer."""

    @property
    def spread_ns(self) -> int:
        """About a standard deviation."""
        return max(self.slow_ns - self.usual_ns, 0) * 2 // 3


def slower(one: Delay, other: Delay) -> Delay:
    """The greater of each figure."""
    if one < other:
        one, other = other, one
    return one if one[1] >= other[1] else Delay(one[0], other[1])


class Lag(NamedTuple):
    """What one application adds."""

    taking: Delay = Delay(200 * US, 300 * US)
    """From when its node sends it stored pairs, until it has them."""
    overstay: Delay = Delay(400 * US, 3000 * US)
    """From the same time until its node has their qubits back, less the hold that it ordered."""

    @property
    def is_far(self) -> bool:
        """Even by its pings, and so before any link has handed it a pair."""
        return self.taking.usual_ns > 1500 * US


class Delays(NamedTuple):
    """What has been measured of the software around one order, at the slower end.

    An order's reservation stores these, so a change of the fields changes the disk's format.
    """

    herald: Delay = Delay()
    """From binding a pair until a node reads its herald."""
    taking: Delay = Delay()
    """From there until its application has it."""
    overstay: Delay = Delay()
    """From there until its qubit is released, less the hold."""
    peer_ns: int = 0
    """A round trip between the ends."""
    sync: Delay = Delay()
    queueing_ns: int = 0
    """How long an order may wait for its turn in a node."""
    grace_ns: int = 0
    """How long the devices keep a half after its life, as in `Recipe`."""
    is_cpu_short: bool = False
    keeping: Delay = Delay()
    """What a hand-over loses to making sure that the device keeps the halves."""
    saving: Delay = Delay()
    """All of a measured order's waits for the disks."""
    is_sealed_at_holder: bool = False
    """A measured order is safe at the follower first, so a holder there hears a hop sooner."""

    @property
    def hand_over_ns(self) -> int:
        """How long a slow hand-over takes, from binding a pair until its application has it."""
        return self.herald.slow_ns + self.taking.slow_ns


def coarse(ns: float) -> int:
    """The nearest step."""
    return _STEPS[bisect_left(_BETWEEN_STEPS, ns)]


class Samples:
    """The latest of some delay. The worst is passed over, so one pause counts for nothing."""

    __slots__ = ("_high", "_in_spells", "_low", "_recent", "_unseen", "at", "delay")

    def __init__(self, *known: int, in_spells: bool = False) -> None:
        """If it is slow `in_spells`, two quick samples in a row end one."""
        self.delay = Delay()
        self.at = -NEVER
        self._in_spells = in_spells
        self._recent = array("q", known)
        self._unseen = 0  # how many more usual samples need no fresh look
        self._low = self._high = 0  # what counts as a usual sample

    def doubt(self, now: int) -> None:
        """Orders are refused for this delay, so no new sample will show that it has shrunk."""
        if now - self.at > MEMORY_NS // 4:
            self.delay, self.at, self._unseen = Delay(), -NEVER, 0
            del self._recent[:]

    def add(self, ns: int, now: int) -> bool:
        """Returns whether `delay` has changed. It ignores a wobble of one step."""
        if self._unseen and self._low <= ns <= self._high:
            self._recent.append(ns)
            self.at, self._unseen = now, self._unseen - 1
            return False
        has_changed, count = self._look(ns, now), len(self._recent)
        if (slow_ns := self.delay.slow_ns) < _SMALL_NS:
            self._low, self._high, self._unseen = 0, 3 * slow_ns // 2, min(count, _SAMPLES // 4)
        else:
            self._low, self._high = slow_ns // _FAR, slow_ns
            self._unseen = min(count, _SAMPLES) // 5
        return has_changed

    def _look(self, ns: int, now: int) -> bool:
        recent, (old_usual, old_slow) = self._recent, self.delay
        if now - ns < self.at and min(ns, recent[-1]) > _FAR * old_usual > 0:
            recent[-1] = max(ns, recent[-1])  # It is the same pause, but only for so long.
            self.at = min(now, self.at + ns // 2)
            return False
        is_over = self._in_spells and len(recent) and _FAR * max(ns, recent[-1]) < old_slow
        recent.append(ns)
        del recent[: -2 if is_over else -_SAMPLES if self._in_spells else -_LONG_RUN]
        self.at = now
        slow, usual = self._slow_and_usual(recent[-_SAMPLES:])
        if len(recent) > _SAMPLES and slow < 0.6 * old_slow:  # The latest may just be lucky.
            slow, usual = max((slow, usual), self._slow_and_usual(recent))
        if (
            0.7 * old_usual <= usual <= 1.25 * old_usual
            and 0.6 * old_slow <= slow <= 1.3 * old_slow
        ):
            return False
        self.delay = Delay(coarse(usual), coarse(slow))
        return True

    def _slow_and_usual(self, samples: Sequence[int]) -> tuple[int, float]:
        count = len(samples)
        passed_over = (count > (3 if self._in_spells else 1)) + count // 24
        ordered = sorted(samples)[: count - passed_over]
        return ordered[-1], (sum(ordered) + ordered[-1] * passed_over) / count


class Saves:
    """From when a record is urgent until it is on disk: its sync, and the rest of the one before.

    A measured order waits for four, so this is finer than `Samples`, and follows a spell at once.
    Each of its steps begins just after a sync. It thus waits longer than an average record if the
    disk seldom pauses, and less long if it mostly does, so the usual time is just over the median.
    """

    __slots__ = ("_recent", "delay")

    def __init__(self) -> None:
        self.delay = Delay()
        self._recent: list[int] = []

    def add(self, ns: int) -> bool:
        """Returns whether `delay` has changed."""
        recent, (old_usual, old_slow) = self._recent, self.delay
        if ns <= old_slow <= 2 * _SAVES_WOBBLE_NS:
            recent.clear()
            return False
        recent.append(ns)
        is_usual = old_usual <= 2 * ns <= 3 * old_slow <= 6 * _SMALL_NS
        if is_usual and len(recent) % 4 and len(recent) > _SAMPLES // 2:
            return False
        is_new_spell = min(recent[-2:]) > 3 * old_usual or 3 * max(recent[-2:]) < old_usual
        del recent[: -2 if is_new_spell else -_SAMPLES // 2]
        if old_usual and len(recent) < 2:
            return False
        ordered = sorted(recent)
        slow = ordered[-1] = ordered[-min(len(ordered), 2)]  # One pause counts for nothing.
        usual = ordered[len(ordered) * 5 // 8]
        if old_usual and (
            abs(usual - old_usual) <= max(old_usual // 16, _SAVES_WOBBLE_NS // 2)
            and abs(slow - old_slow) <= max(old_slow // 4, _SAVES_WOBBLE_NS)
        ):
            return False
        self.delay = Delay(*[-(-each // _SAVES_STEP_NS) * _SAVES_STEP_NS for each in (usual, slow)])
        return True
