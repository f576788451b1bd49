"""The success chance that a station really sees."""

import math

from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND

SIGMAS = 4.5
"""A count this far from its mean is no luck: one reading in 300,000 errs."""
PAIRS_A_READING = 60
WINDOW_PAIRS = 240
"""Evidence is started afresh after this many expected pairs, so that old luck hides no change."""
LOWEST_RATE = 1e-3


class RateMeter:
    """Keeps one estimate until the evidence since it last changed rules that out."""

    def __init__(self, calibration: Calibration) -> None:
        self.rate = 1.0
        """Over the calibration's, and never above it."""
        self.due_at = 0
        full_rate = calibration.emitters * calibration.emitter_rate
        self._every_ns = max(int(PAIRS_A_READING / full_rate * SECOND), 100 * MS)
        self._since = (0.0, 0)

    def read(self, expected_so_far: float, made_so_far: int, now: int) -> None:
        self.due_at = now + self._every_ns
        expected, made = expected_so_far - self._since[0], made_so_far - self._since[1]
        if expected <= 0:
            return
        # The square root of a Poisson count has a deviation of one half.
        surprise = 2 * (math.sqrt(made + 0.5) - math.sqrt(self.rate * expected + 0.5))
        if abs(surprise) > SIGMAS or (self.rate < 1 and expected > WINDOW_PAIRS):
            fits_calibration = made > expected - 2 * math.sqrt(expected)
            self.rate = 1.0 if fits_calibration else max(made / expected, LOWEST_RATE)
        elif expected <= WINDOW_PAIRS:
            return
        self._since = expected_so_far, made_so_far
