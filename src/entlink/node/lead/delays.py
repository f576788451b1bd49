"""How long hand-overs are taking, from how long recent decisions took to become safe."""

from collections import deque

from entlink.model.time import MS, SECOND, US

_TO_APPLICATION_NS = 400 * US
"""From a commit being safe until the application has it."""
_MARGIN_NS = MS


class Samples:
    """Recent durations. Old ones expire, so that a link that refuses for slowness recovers."""

    def __init__(self, count: int, memory_ns: int) -> None:
        self._samples: deque[tuple[int, int]] = deque(maxlen=count)  # (when, how long)
        self._memory_ns = memory_ns
        self._summary: tuple[int, int] | None = None

    def add(self, when: int, took_ns: int) -> None:
        self._samples.append((when, took_ns))
        self._summary = None

    def summary(self, now: int) -> tuple[int, int] | None:
        """The median and the second slowest, so that one outlier moves neither."""
        samples = self._samples
        while samples and samples[0][0] < now - self._memory_ns:
            samples.popleft()
            self._summary = None
        if self._summary is None and len(samples) >= 3:
            times = sorted([took_ns for _, took_ns in samples])
            self._summary = times[(len(times) - 1) // 2], times[-2]
        return self._summary


class NodeDelays(Samples):
    """What syncs and wake-ups add to a round trip on this node. A quiet link has no other guide."""

    FAULT_NS = 15 * MS
    """A longer sample shows a fault on its link, and says nothing of the others."""
    UNKNOWN = (700 * US, 1500 * US)

    def __init__(self) -> None:
        super().__init__(64, 20 * SECOND)


class Delays:
    def __init__(self, node: NodeDelays) -> None:
        self._node = node
        self._link = Samples(32, 3 * SECOND // 4)
        self._started: deque[tuple[int, int, float]] = deque()  # (stamp, when, scale)

    def decided(self, stamp: int, now: int, *, both_at_once: bool) -> None:
        """Only a stored commit is synced at both ends at once. The rest take longer than one."""
        self._started.append((stamp, now, 1 if both_at_once else 0.7))

    def safe_through(self, stamp: int, rtt_ns: int, now: int) -> None:
        while self._started and self._started[0][0] <= stamp:
            _, started, scale = self._started.popleft()
            extra_ns = int(max(now - started - rtt_ns, 0) * scale)
            self._link.add(started, extra_ns)
            if extra_ns < NodeDelays.FAULT_NS:
                self._node.add(started, extra_ns)

    def estimate(self, rtt_ns: int, now: int) -> tuple[int, int]:
        """The usual hand-over time, and nearly the slowest."""
        node = self._node.summary(now) or NodeDelays.UNKNOWN
        usual, slow = self._link.summary(now) or node
        fixed_ns = rtt_ns + _TO_APPLICATION_NS
        return fixed_ns + usual, fixed_ns + max(slow, node[1], usual + rtt_ns // 2) + _MARGIN_NS
