"""A short memory of durations."""

from collections import deque


class Samples:
    """Recent durations. Old ones expire, so that a link that refuses for slowness recovers."""

    def __init__(self, count: int, memory_ns: int, least: int = 3) -> None:
        self._samples: deque[tuple[int, int]] = deque(maxlen=count)  # (when, how long)
        self._memory_ns = memory_ns
        self._least = least
        self._summary: tuple[int, int] | None = None

    def __len__(self) -> int:
        return len(self._samples)

    def add(self, when: int, took_ns: int) -> None:
        self._samples.append((when, took_ns))
        self._summary = None

    def summary(self, now: int) -> tuple[int, int] | None:
        """The median and the second slowest, so that one outlier moves neither."""
        samples = self._samples
        while samples and samples[0][0] < now - self._memory_ns:
            samples.popleft()
            self._summary = None
        if self._summary is None and len(samples) >= self._least:
            times = sorted([took_ns for _, took_ns in samples])
            self._summary = times[(len(times) - 1) // 2], times[max(len(times) - 2, 0)]
        return self._summary
