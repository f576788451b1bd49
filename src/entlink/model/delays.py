"""Measured delays. They change only by more than a wobble, so that plans can be reused."""

import math
from array import array
from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

from entlink.model.time import MS, NEVER, SECOND, US

STEP = 2 ** (1 / 3)
MEMORY_NS = 3 * SECOND // 2
"""After this long without a sample, a delay that nothing can probe is forgotten."""
SOUND_SYNC_NS = 2 * MS
"""A disk that is this quick is not to blame, even if all other steps are quicker."""
STALL_NS = 4 * MS
"""A shorter wait for a CPU is a part of the usual delays."""
WAIT_LENGTHS_NS, BRIEF_LENGTHS = tuple(MS << octave for octave in range(8)), 2
"""The first so many are shorter than a stall, but matter to the briefest pairs."""
ONE_WAY = 0.6
"""Of a round trip: one hop, and the doubt that it leaves about the other's clock."""
_STEPS = [0, *(int(STEP**power) for power in range(192))]
_BETWEEN_STEPS = [1, *(STEP ** (power + 0.5) for power in range(191))]
_SMALL_NS = 3 * MS
"""A delay below this is no slow spell, so two quick samples end nothing."""
_SAMPLES, _LONG_RUN = 32, 128
"""A delay rests on the second number of samples, unless the first number show a change."""
_LEAST_WOBBLE_NS = 40 * US
_FAR = 4
_FINE_STEP_NS, _SAVES_WOBBLE_NS = MS // 4, MS
_IDLE_WAITING = 1 / 3
"""Even on an idle disk, one of a measured order's three syncs can wait for that of its outcomes."""
_STEPS_A_BATCH = 4
"""A measured order's last batch brings syncs for itself, the seal, the verdict and one opening."""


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


def pooled(own: Delay, machine_ns: int) -> Delay:
    """On a full machine all steps wait alike, so a step's few samples count only if they stand out.

    `machine_ns` is how long one in ten waits there, or 0 if the machine is not full.
    """
    return own if own.usual_ns >= machine_ns else Delay(machine_ns // 2, machine_ns)


class Stalls(NamedTuple):
    """The parts of a machine's hand-overs that wait for longer than each of `WAIT_LENGTHS_NS`."""

    over_1_ms: float = 0
    over_2_ms: float = 0
    part: float = 0
    """Those that wait for over `STALL_NS`. If there are none, all the figures are 0."""
    over_8_ms: float = 0
    over_16_ms: float = 0
    over_32_ms: float = 0
    over_64_ms: float = 0
    over_128_ms: float = 0

    def later_than(self, ns: float) -> float:
        """Between two lengths, and beyond the last, the part falls as a power of the length."""
        if ns <= MS or not self.part:
            return self.over_1_ms
        octaves = math.log2(ns / MS)
        n = min(int(octaves), len(self) - 2)
        return self[n] * math.pow(self[n + 1] / self[n], octaves - n)

    def exceeded_by(self, chance: float) -> float:
        for ns, (more, fewer) in zip(WAIT_LENGTHS_NS, pairwise(self), strict=False):
            if more > chance >= fewer:
                return ns * 2 ** math.log(more / chance, more / fewer)
        return WAIT_LENGTHS_NS[-1] * (self.part > chance)

    def without(self, delay: Delay) -> Delay:
        """A link's few samples may have met a stall or two, which would then count twice."""
        is_uneven = delay.slow_ns > max(STALL_NS, 2 * delay.usual_ns)
        if is_uneven and delay.slow_ns < self.exceeded_by(self.part / 20):
            return Delay(min(delay.usual_ns, STALL_NS // 2), STALL_NS)
        return delay


NO_STALLS = Stalls()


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
    """One of a measured order's waits for both disks."""
    is_sealed_at_holder: bool = False
    """A measured order is safe at the follower first, so a holder there hears a hop sooner."""
    jitter_ns: int = 0
    """For a measured order, the standard deviation of a round trip between the ends."""
    opening: Delay = Delay()
    closing: Delay = Delay()
    """For a short stored order, all that comes before and after its pairs. No disk has these."""
    stalls: Stalls = NO_STALLS
    """Nor has one these."""

    @property
    def answer_ns(self) -> int:
        """An application's answer to its node. One that is late and not far answers quickly."""
        usual_ns, slow_ns = self.taking
        return min(usual_ns, MS) if 2 * usual_ns <= slow_ns else usual_ns

    @property
    def hand_over_ns(self) -> int:
        """How long a slow hand-over takes, from binding a pair until its application has it."""
        return self.herald.slow_ns + self.taking.slow_ns


@lru_cache(maxsize=64)
def one_way(round_trip_ns: int, varying_ns: int) -> Delay:
    """A guess from a round trip, of which only so much varies. The rest may be a long fibre."""
    hop_ns, varying_ns = round_trip_ns // 2, min(varying_ns, round_trip_ns)
    return Delay(hop_ns + varying_ns // 10, hop_ns + varying_ns // 2)


def coarse(ns: float) -> int:
    """The nearest step."""
    return _STEPS[bisect_left(_BETWEEN_STEPS, ns)]


def fine(ns: float) -> int:
    """A measured order waits for each delay several times, so its delays are rounded up finely."""
    return math.ceil(ns / _FINE_STEP_NS) * _FINE_STEP_NS


def _mean_and_spread(samples: Sequence[int]) -> tuple[float, float]:
    mean = sum(samples) / len(samples)
    return mean, math.dist(samples, [mean] * len(samples)) / math.sqrt(len(samples))


class RoundTrips:
    """A channel keeps too few round trips for a steady mean, so this pools its last few lists."""

    __slots__ = ("_recent",)

    def __init__(self) -> None:
        self._recent = array("q")

    def mean_and_spread(self, latest: bytes, usual_ns: int) -> tuple[int, int]:
        """A trip that is far from the usual one belongs to a pause, or to a spell that is over."""
        self._recent.frombytes(latest)
        del self._recent[:-_SAMPLES]
        trips = [ns for ns in self._recent if usual_ns <= _FAR * ns <= _FAR**2 * usual_ns]
        mean_ns, spread_ns = _mean_and_spread(trips or [usual_ns])
        return fine(max(mean_ns, usual_ns)), fine(spread_ns)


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
        """Returns whether `delay` has changed. It ignores a wobble."""
        if self._unseen and self._low <= ns <= self._high:
            self._recent.append(ns)
            self.at, self._unseen = now, self._unseen - 1
            return False
        has_changed, count = self._look(ns, now), len(self._recent)
        usual_ns, slow_ns = self.delay
        self._low, self._high = slow_ns // _FAR * (slow_ns > _SMALL_NS), 2 * slow_ns - usual_ns
        self._unseen = count // 8
        return has_changed

    def _look(self, ns: int, now: int) -> bool:
        recent, (old_usual, old_slow) = self._recent, self.delay
        if now - ns < self.at and min(ns, recent[-1]) > _FAR * old_usual > 0:
            recent[-1] = max(ns, recent[-1])  # It is the same pause, but only for so long.
            self.at = min(now, self.at + ns // 2)
            return False
        slower_ns = max(ns, recent[-1]) if recent else NEVER
        is_over = self._in_spells and _FAR * slower_ns < old_slow and old_slow > _SMALL_NS
        recent.append(ns)
        del recent[: -2 if is_over else -_LONG_RUN]
        self.at = now
        usual, slow = self._figures(recent)
        if len(recent) > _SAMPLES:
            latest = self._figures(recent[-_SAMPLES:])
            luck_ns = max(slow - usual, usual // 8)
            is_quicker = self._in_spells and latest.slow_ns < usual
            if is_quicker or latest.slow_ns > slow + 2 * luck_ns or latest[0] > usual + luck_ns:
                usual, slow = latest
                del recent[:-_SAMPLES]
        wobble_ns = max((old_slow - old_usual) // 4, old_usual // 32, _LEAST_WOBBLE_NS)
        if old_usual and max(abs(usual - old_usual), abs(slow - old_slow)) <= wobble_ns:
            return False
        self.delay = Delay(usual, slow)
        return True

    def _figures(self, samples: Sequence[int]) -> Delay:
        count = len(samples)
        passed_over = max(count > (3 if self._in_spells else 1), count // 12)
        ordered = sorted(samples)[: count - passed_over]
        return Delay((sum(ordered) + ordered[-1] * passed_over) // count, ordered[-1])


class Saves:
    """From when a record is urgent until it is on disk: its sync, and the rest of the one before.

    Measured orders wait for these, so this is finer than `Samples`, and follows a spell at once.
    The usual time is the mean. A median would miss a long wait that only some of them have.
    """

    __slots__ = ("_ended_at", "_quick_ns", "_recent", "_steps", "_took_ns", "_waiting", "delay")

    def __init__(self) -> None:
        self.delay = Delay()
        self._recent: list[int] = []
        self._ended_at, self._took_ns = -NEVER, 0  # of the last sync that was counted
        self._waiting = _IDLE_WAITING  # the mean wait of urgent records, as a part of a sync
        self._steps = 0
        self._quick_ns = 0  # A quick disk's saves are no news if they take at most this long.

    def expect_steps(self) -> None:
        """A measured order has a new batch, so the next syncs show how long its steps wait."""
        self._steps = _STEPS_A_BATCH

    def add(self, took_ns: int, waited_ns: int, was_urgent: bool, now: int) -> bool:
        """Count a sync that has just ended. Returns whether `delay` has changed."""
        if took_ns + waited_ns <= self._quick_ns:
            self._recent.clear()
            return False
        recent, (old_usual, old_slow) = self._recent, self.delay
        since_ns, self._ended_at = now - self._ended_at, now
        quicker_ns, self._took_ns = min(took_ns, self._took_ns), took_ns
        waiting = min(self._waiting, _IDLE_WAITING)  # Only an urgent record shows a wait.
        if was_urgent:
            waiting = waited_ns / max(took_ns, 1)
            if self._steps:
                self._steps -= 1
            else:  # Evenly spaced records never wait for each other, but a step would wait.
                waiting = max(waiting, took_ns / max(since_ns, 1))
            self._waiting += (min(waiting, 1) - self._waiting) / (_SAMPLES // 2)
        ns = int(took_ns * (1 + waiting))
        recent.append(ns)
        is_usual = old_usual <= 2 * ns <= 3 * old_slow <= 6 * _SMALL_NS
        if is_usual and len(recent) % 4 and len(recent) > _SAMPLES // 2:
            return False
        # One slow sync makes two slow saves, so only two slow syncs begin a spell.
        is_new_spell = 2 * quicker_ns > 5 * old_usual or 3 * max(recent[-2:]) < old_usual
        del recent[: -2 if is_new_spell else -_SAMPLES]
        if old_usual and len(recent) < 2:
            return False
        ordered = sorted(recent)
        worst = ordered[-1] = ordered[-min(len(ordered), 2)]  # One pause counts for nothing.
        usual, spread = _mean_and_spread(ordered)
        slow = usual + 1.5 * spread
        if old_usual and (
            abs(usual - old_usual) <= max(old_usual // 16, _SAVES_WOBBLE_NS // 2)
            and abs(slow - old_slow) <= max(old_slow // 4, _SAVES_WOBBLE_NS)
        ):
            return False
        self.delay = Delay(fine(usual), fine(slow))
        self._quick_ns = fine(worst) * (worst <= 2 * _SAVES_WOBBLE_NS)
        return True
