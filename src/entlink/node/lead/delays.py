"""How long hand-overs are taking, from how long recent decisions took to become safe."""

from collections import deque

from entlink.model.time import MS, SECOND, US, Reach
from entlink.node.lead.epochs import Epochs
from entlink.node.samples import Samples
from entlink.node.service.reaches import Reaches
from entlink.node.strain import Strain

_TO_APPLICATION_NS = 400 * US
"""From a commit being safe until a nearby application has it."""
_PING_WAITS = 2 / 5
"""A ping waits for a CPU twice, and a hand-over five times."""
_MARGIN_NS = MS
_FAULT_NS = 15 * MS
"""A longer sample shows a fault on its link, and says nothing of the others."""
_LEAST_OVERHEAD_NS = (700 * US, 1500 * US)
_BURST = 3
"""The commits of so many waiting orders queue for the disks."""
_BUSY_SAMPLES = 16
"""Fewer decisions than this may all have found a slow disk idle, as those of a burst will not."""
_IN_TURN_SCALE = 0.7
"""How long two syncs at once take, as a share of two in turn."""


class Delays:
    def __init__(self, strain: Strain, epochs: Epochs, reaches: Reaches) -> None:
        self._epochs = epochs
        self._reaches = reaches
        self._strain = strain
        self._link = Samples(32, 3 * SECOND // 4)
        self._started: deque[tuple[int, int, float]] = deque()  # (stamp, when, scale)

    def admitted(self, stamp: int, now: int) -> None:
        """An admission is more work than a commit, so it counts only if there are few of those.

        Those of a burst share one sync, and count once.
        """
        if not self._started and self._link.summary(now) is None:
            self._started.append((stamp, now, 1))

    def committed(self, stamp: int, now: int, *, both_at_once: bool) -> None:
        """A stored commit is synced at both ends at once, and a measured one in turn."""
        self._started.append((stamp, now, 1 if both_at_once else _IN_TURN_SCALE))

    def safe_through(self, stamp: int, rtt_ns: int, now: int) -> None:
        while self._started and self._started[0][0] <= stamp:
            _, started, scale = self._started.popleft()
            extra_ns = int(max(now - started - rtt_ns, 0) * scale)
            self._link.add(started, extra_ns)
            if extra_ns < _FAULT_NS:
                self._strain.overhead.add(started, extra_ns)

    def estimate(self, rtt_ns: int, waiting: int, now: int) -> tuple[int, int]:
        """The usual hand-over time, and nearly the slowest, with so many orders `waiting`.

        A quiet link goes by the node's other links, and a quiet node by the two disks.
        """
        strain, far_sync_ns = self._strain, self._epochs.follower.sync_ns
        node = strain.overhead.summary(now) or _with_syncs(
            _LEAST_OVERHEAD_NS, max(far_sync_ns, strain.disk.sync_ns)
        )
        usual, slow = self._link.summary(now) or _with_syncs(node, far_sync_ns)
        if waiting >= _BURST and len(self._link) < _BUSY_SAMPLES:
            usual, slow = _with_syncs((usual, slow), max(far_sync_ns, strain.disk.reported_ns))
        fixed_ns = rtt_ns + _TO_APPLICATION_NS
        least_usual, least_slow, _ = strain.least_handover
        usual = max(usual, least_usual)
        slow = max(slow, least_slow, node[1], usual + rtt_ns // 2)
        return fixed_ns + usual, fixed_ns + slow + _MARGIN_NS

    def reach(self, app_here: str, app_there: str) -> Reach:
        """What the further of an order's applications adds to that, waits for a CPU aside."""
        here, there = self._reaches.by_app, self._epochs.follower.reaches
        if app_here not in here and app_there not in there:
            return Reach()
        furthest = map(max, here.get(app_here, Reach()), there.get(app_there, Reach()))
        counted = [_TO_APPLICATION_NS + int(_PING_WAITS * ns) for ns in self._strain.least_handover]
        return Reach(*[max(ns - known, 0) for ns, known in zip(furthest, counted, strict=False)])


def _with_syncs(overhead: tuple[int, int], sync_ns: int) -> tuple[int, int]:
    """A commit waits for the slower of two syncs, and often for one that is already under way."""
    usual_ns, slow_ns = overhead
    return max(usual_ns, 2 * sync_ns), max(slow_ns, 4 * sync_ns)
