"""How long the stored pairs that a qlink adapter measures must last after their delivery.

The link's chance covers only that time. A measurement that takes longer can fail its request.
"""

from collections import deque
from collections.abc import Collection

from entlink.model.time import MS, SECOND

USUAL_MS = 5
_FIRST_GUESSES = {2: 0.001, 1: 0.01}
"""By a shorter time in ms, the part of all measurements that are expected to take longer."""
_GUESS_WEIGHT = 200
"""A guess counts for so many measurements."""
_MOST_RISK = 0.05
_REMEMBERED, _REMEMBERED_NS = 8_192, 300 * SECOND
_LATELY_NS = 3 * SECOND
"""A refused request measures nothing, so older delays must not keep every request out."""


class Margins:
    """Of one link."""

    def __init__(self) -> None:
        self._recent = deque[tuple[int, int]](maxlen=_REMEMBERED)  # when, and how long it took

    def measured(self, took_ns: int, now: int) -> None:
        self._recent.append((now, took_ns))

    def shorter_ms(self, deliveries: int, now: int) -> list[float]:
        """The times below the usual one that both ends can keep so often, longest first."""
        recent = self._recent
        while recent and recent[0][0] < now - _REMEMBERED_NS:
            recent.popleft()
        lately = [each for each in recent if each[0] >= now - _LATELY_NS]

        def risk(margin_ms: int, samples: Collection[tuple[int, int]]) -> float:
            late = sum(took_ns > margin_ms * MS for _, took_ns in samples)
            guessed = _FIRST_GUESSES[margin_ms] * _GUESS_WEIGHT
            return 2 * deliveries * (late + guessed) / (len(samples) + _GUESS_WEIGHT)

        return [
            ms for ms in _FIRST_GUESSES if min(risk(ms, recent), risk(ms, lately)) <= _MOST_RISK
        ]
