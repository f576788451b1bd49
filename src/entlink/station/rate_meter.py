"""The success chance that a station really sees."""

import math

from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND

EVIDENCE = 13
"""The logarithm of the odds that rule an estimate out. Luck gives them once in 10⁷ pairs."""
EVIDENCE_OF_RECOVERY = 9
"""Less, as a refusing link attempts less, and a return to the calibration is to be expected."""
PAIRS_A_READING = 20
TICK_NS = 100 * MS
"""Readings fall on these ticks, so that all of a process's links share one wake-up."""
LOWEST_RATE = 1e-3
_LOWER = 0.1, 0.5, 0.85
_FEWEST_TO_REFINE = 80

Counts = tuple[float, int]
"""The successes that the calibration gives on average, and those that came."""


class RateMeter:
    """Page's cumulative-sum test, against a few multiples of the present estimate."""

    def __init__(self, calibration: Calibration) -> None:
        self.rate = 1.0
        """Over the calibration's, and never above it."""
        full_rate = calibration.emitters * calibration.emitter_rate / SECOND
        self._every_ns = max(round(PAIRS_A_READING / full_rate / TICK_NS), 1) * TICK_NS
        self._changed: Counts = (0.0, 0)
        self._refine_after = 0.0
        self._multiples: tuple[float, ...] = _LOWER
        self._suspected: dict[int, Counts] = {}  # for each multiple, since when

    def next_reading(self, now: int) -> int:
        return now - now % TICK_NS + self._every_ns

    def read(self, so_far: Counts) -> None:
        for index, multiple in enumerate(self._multiples):
            since = self._suspected.get(index, self._changed)
            expected, made = so_far[0] - since[0], so_far[1] - since[1]
            evidence = made * math.log(multiple) - (multiple - 1) * self.rate * expected
            if evidence <= 0:
                self._suspected[index] = so_far
            elif evidence > (EVIDENCE_OF_RECOVERY if multiple == 1 / self.rate else EVIDENCE):
                self._estimate(since, so_far)
                self._changed, self._refine_after = so_far, max(expected, _FEWEST_TO_REFINE)
                self._suspected.clear()
                return
        # The first estimate was made from few pairs, some of them from before the change.
        if self.rate < 1 and (expected := so_far[0] - self._changed[0]) > self._refine_after:
            self._estimate(self._changed, so_far)
            self._refine_after = 2 * expected

    def _estimate(self, since: Counts, so_far: Counts) -> None:
        expected, made = so_far[0] - since[0], so_far[1] - since[1] + 0.5
        if made > max(expected - 2.5 * math.sqrt(abs(expected)), 0.8 * expected):
            self.rate, self._multiples = 1.0, _LOWER
        else:
            self.rate = max(made / expected, LOWEST_RATE)
            self._multiples = *_LOWER, 1 / self.rate, min(1 / math.sqrt(self.rate), 2)
