"""The success chance that a station really sees."""

from math import log, sqrt

from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND

EVIDENCE = 13
"""The logarithm of the odds that rule an estimate out. Luck gives them once in 10⁷ pairs."""
EVIDENCE_OF_RECOVERY = 9
"""Less, as a refusing link attempts less, and a return to the calibration is to be expected."""
PAIRS_A_READING = 20
TICK_NS = 100 * MS
"""Readings fall on these ticks, so that a process's links share a wake-up."""
LOWEST_RATE = 1e-3
FEWEST_SHOWN = 100
"""A figure from fewer pairs would only mislead an operator."""
_LOWER = 0.1, 0.5, 0.85
_FEWEST_TO_REFINE = 80
_SHOWN = 4000
"""The rate that is shown is over about this many of the latest pairs."""

Counts = tuple[float, int]
"""The successes that the calibration gives on average, and those that came."""


class RateMeter:
    """Page's cumulative-sum test, against a few multiples of the present estimate."""

    def __init__(self, calibration: Calibration) -> None:
        self.rate = 1.0
        """Over the calibration's, and never above it."""
        self.pairs_per_s: float | None = None
        """For an operator: as last measured, however near the calibration's."""
        self._calibrated = calibration.emitters * calibration.emitter_rate
        self._shown_from: tuple[float, float] = (0.0, 0)
        full_rate = self._calibrated / SECOND
        self._every_ns = max(round(PAIRS_A_READING / full_rate / TICK_NS), 1) * TICK_NS
        self._changed: Counts = (0.0, 0)
        self._refine_after = 0.0
        self._multiples: tuple[float, ...] = _LOWER
        self._suspected: dict[int, Counts] = {}  # for each multiple, since when

    def next_reading(self, now: int) -> int:
        return now - now % TICK_NS + self._every_ns

    def assume(self, rate: float, so_far: Counts) -> None:
        """An earlier run of the station found this."""
        if rate < self.rate:
            self._set(rate)
            self._change(so_far, 0)

    def show(self, so_far: Counts) -> None:
        expected, made = so_far[0] - self._shown_from[0], so_far[1] - self._shown_from[1]
        if self.rate == 1 and expected >= FEWEST_SHOWN:
            self.pairs_per_s = self._calibrated * made / expected
        if expected > _SHOWN:
            self._shown_from = so_far[0] - _SHOWN, so_far[1] - made * _SHOWN / expected

    def read(self, so_far: Counts) -> None:
        for index, multiple in enumerate(self._multiples):
            since = self._suspected.get(index, self._changed)
            expected, made = so_far[0] - since[0], so_far[1] - since[1]
            evidence = made * log(multiple) - (multiple - 1) * self.rate * expected
            if evidence <= 0:
                self._suspected[index] = so_far
            elif evidence > (EVIDENCE_OF_RECOVERY if multiple == 1 / self.rate else EVIDENCE):
                self._estimate(since, so_far)
                self._change(so_far, expected)
                return
        # The first estimate was made from few pairs, some of them from before the change.
        if self.rate < 1 and (expected := so_far[0] - self._changed[0]) > self._refine_after:
            self._estimate(self._changed, so_far)
            self._refine_after = 2 * expected

    def _estimate(self, since: Counts, so_far: Counts) -> None:
        expected, made = so_far[0] - since[0], so_far[1] - since[1] + 0.5
        if made > max(expected - 2.5 * sqrt(abs(expected)), 0.8 * expected):
            self._set(1.0)
        else:
            self._set(max(made / expected, LOWEST_RATE))
        self._shown_from = so_far

    def _set(self, rate: float) -> None:
        self.rate, self.pairs_per_s = rate, rate * self._calibrated
        self._multiples = (*_LOWER, 1 / rate, min(1 / sqrt(rate), 2)) if rate < 1 else _LOWER

    def _change(self, so_far: Counts, expected: float) -> None:
        self._changed, self._refine_after = so_far, max(expected, _FEWEST_TO_REFINE)
        self._suspected.clear()
