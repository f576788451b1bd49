"""How long this node's syncs take: the only guide to a hand-over's time on a quiet link.

A disk that is too slow for any order would never show that it has recovered, so the node then makes
*trials*: syncs that are only to be timed.
"""

from collections import deque
from statistics import median_high

from entlink.model.time import MS, NEVER, SECOND

_SAMPLES = 7
_SLOW_NS = 3 * MS // 2
"""A quicker disk is worth neither trials nor a message to the leads."""
_FAULTY_NS = 15 * MS
_TRY_SLOW_AFTER_NS = 2 * SECOND
_TRY_FAULTY_AFTER_NS = 200 * MS


class DiskSpeed:
    def __init__(self) -> None:
        self.sync_ns = 0
        self.reported_ns = 0
        """What the leads are told. It follows `sync_ns` in large steps, and is 0 if that is low."""
        self.trial_at = 0
        self._took_ns: deque[int] = deque(maxlen=_SAMPLES)

    def add(self, took_ns: int, now: int) -> bool:
        """Returns whether `reported_ns` has changed."""
        self._took_ns.append(took_ns)
        self.sync_ns = median_high(self._took_ns)
        slow_ns = self.sync_ns if self.sync_ns > _SLOW_NS else 0
        if len(self._took_ns) < _SAMPLES or 3 * took_ns < slow_ns:
            self.trial_at = now
            return False
        after_ns = _TRY_FAULTY_AFTER_NS if slow_ns > _FAULTY_NS else _TRY_SLOW_AFTER_NS
        self.trial_at = now + after_ns if slow_ns else NEVER
        if abs(slow_ns - self.reported_ns) <= self.reported_ns // 4:
            return False
        self.reported_ns = slow_ns
        return True
