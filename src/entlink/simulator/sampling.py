"""What both devices do for one sample of test pairs. It is drawn in bulk, at the end."""

from collections.abc import Callable, Iterable
from functools import cache
from itertools import repeat, starmap
from operator import add, getitem, lt, mod, xor
from random import Random

from entlink.hardware.device import MAX_TEST_PAIRS, Sample, Sampled
from entlink.hardware.optics import SampledPairs
from entlink.model.physics import Bell, X, Y, Z
from entlink.simulator.werner import agreement, axis_of, visibility

_MOST_SHARED = 0.9
_DIFFER = [[round(1 - agreement(bell, 1, a, a)) for a in map(axis_of, (X, Y, Z))] for bell in Bell]


class Sampling:
    def __init__(self, sample: Sample, random: Random) -> None:
        self.sample = sample
        self.ends: set[int] = set()
        """Those that run it. The attempts that one takes alone yield nothing."""
        self.share = min(max(sample.share, 0), _MOST_SHARED)
        self.room = min(sample.expiring, MAX_TEST_PAIRS)
        """For expiring pairs."""
        self._random = random
        self._pairs: list[
            tuple[int, float, int, float]
        ] = []  # attempt, setting, age, fidelity lost
        self._room_at_once = MAX_TEST_PAIRS
        self._counted: tuple[int, float] | None = None

    def is_over(self, now: int) -> bool:
        return now >= self.sample.until or (self.room <= 0 and not self.share)

    def expire(self, pairs: list[tuple[int, float, int]], losses: Iterable[float]) -> None:
        self._pairs += map(add, pairs, zip(losses))
        self.room -= len(pairs)

    def take_share(self, now: int, expected: float, setting: float, loss: float) -> None:
        """Of the attempts since the last call, given the successes expected of all the others."""
        (since, before), self._counted = self._counted or (now, expected), (now, expected)
        mean, spent = (expected - before) * self.share / (1 - self.share), 0.0
        while self._room_at_once and (spent := spent + self._random.expovariate(1)) < mean:
            self._room_at_once -= 1
            self._pairs.append((since + int((now - since) * spent / mean), setting, 0, loss))

    def results(
        self, fidelity: Callable[[float, int, float], float]
    ) -> tuple[SampledPairs, tuple[Sampled, Sampled]]:
        """What the station knows, and what each device does.

        `fidelity` is a pair's, from its setting, its age and what it lacked when it was new.
        """

        @cache
        def error_rate(setting: float, age_ns: int, loss: float) -> float:
            return (1 - visibility(fidelity(setting, age_ns, loss))) / 2

        random, count, number = self._random, len(self._pairs), self.sample.number
        attempts, settings, ages, losses = [*map(list, zip(*self._pairs, strict=True))] or [[]] * 4
        bells, bits = (bytes(map(random.getrandbits, repeat(width, count))) for width in (2, 1))
        errors = map(
            lt, starmap(random.random, repeat(())), map(error_rate, settings, ages, losses)
        )
        perfect = map(getitem, map(_DIFFER.__getitem__, bells), map(mod, attempts, repeat(3)))
        far_bits = bytes(map(xor, bits, map(xor, perfect, errors)))
        outcomes = Sampled(number, attempts, bits), Sampled(number, attempts, far_bits)
        return SampledPairs(attempts, bells, settings, ages), outcomes
