"""How long this node's syncs take: the only guide to a hand-over's time on a quiet link."""

from collections import deque
from statistics import median_high

from entlink.model.time import MS

_SAMPLES = 7
_SLOW_NS = 3 * MS // 2
"""A quicker disk is not worth a message to the leads, nor timing again while the node is idle."""


class DiskSpeed:
    def __init__(self) -> None:
        self.wants_trial = True
        """Whether the node should sync now, only to time it."""
        self.reported_ns = 0
        """What the leads are told. It follows `sync_ns` in large steps, and is 0 if that is low."""
        self._took_ns: deque[int] = deque(maxlen=_SAMPLES)
        self._timed = False  # since the last `review`

    @property
    def sync_ns(self) -> int:
        return median_high(self._took_ns or [0])

    def add(self, took_ns: int) -> None:
        """Trials go on until there are enough, and while they show that the disk has recovered."""
        self._took_ns.append(took_ns)
        self._timed = True
        if self.wants_trial:
            self.wants_trial = len(self._took_ns) < _SAMPLES or 3 * took_ns < self.sync_ns

    def review(self) -> None:
        """Call now and then. A disk that is too slow for any order gets no other chance."""
        self.wants_trial |= not self._timed and self.sync_ns > _SLOW_NS
        self._timed = False

    def revise_report(self) -> bool:
        """Returns whether `reported_ns` has changed."""
        sync_ns = self.sync_ns if self.sync_ns > _SLOW_NS else 0
        changed = abs(sync_ns - self.reported_ns) > self.reported_ns // 4
        if changed:
            self.reported_ns = sync_ns
        return changed
