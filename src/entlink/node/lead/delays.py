"""How long hand-overs are taking, from how long recent decisions took to become safe."""

from collections import deque

from entlink.model.time import MS, SECOND, US

_TO_APPLICATION_NS = 400 * US
"""From a commit being safe until the application has it, and its acknowledgement is on the way."""
_SYNC_NS = 500 * US
_MARGIN_NS = MS
_MEMORY_NS = 3 * SECOND // 4
"""Older samples say nothing: a link that refuses because it was slow must recover by itself."""
_SAMPLES = 32


class Delays:
    def __init__(self) -> None:
        self._started: deque[tuple[int, int]] = deque()  # (stamp, when)
        self._samples: deque[tuple[int, int]] = deque(maxlen=_SAMPLES)  # (when, how long)

    def decided(self, stamp: int, now: int) -> None:
        self._started.append((stamp, now))

    def safe_through(self, stamp: int, now: int) -> None:
        while self._started and self._started[0][0] <= stamp:
            _, started = self._started.popleft()
            self._samples.append((started, now - started))

    def estimate(self, rtt_ns: int, now: int) -> tuple[int, int]:
        """The usual hand-over time, and nearly the slowest. One outlier moves neither."""
        samples = self._samples
        while samples and samples[0][0] < now - _MEMORY_NS:
            samples.popleft()
        usual = slow = rtt_ns + _SYNC_NS
        if len(samples) >= 3:
            times = sorted([took for _, took in samples])
            usual, slow = times[(len(times) - 1) // 2], times[-2]
        usual += _TO_APPLICATION_NS
        return usual, max(slow + _TO_APPLICATION_NS, usual + usual // 2) + _MARGIN_NS
