"""Recent history in one number."""

import math


class Fading:
    """A number that decays exponentially."""

    def __init__(self, window_ns: int) -> None:
        self.window_ns = window_ns
        self._value = 0.0
        self._as_of = 0

    def value(self, now: int) -> float:
        return self._value * math.exp(min(self._as_of - now, 0) / self.window_ns)

    def raise_to(self, amount: float, now: int) -> bool:
        """Returns whether it was lower."""
        lacking = amount - self.value(now)
        if lacking > 0:
            self.add(lacking, now)
        return lacking > 0

    def clamp(self, least: float, most: float, now: int) -> None:
        self._value, self._as_of = min(max(self.value(now), least), most), now

    def add(self, amount: float, now: int) -> None:
        self._value, self._as_of = self.value(now) + amount, now
