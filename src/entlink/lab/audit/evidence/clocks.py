"""Comparing times that were read from different clocks.

A *stamp* is a reading plus its clock's origin. Origins are far apart, so two stamps from one clock
subtract exactly, and a stamp says which clock it came from. Any other comparison rests on round
trips and on the limit to drift, and gives an interval.
"""

from bisect import bisect
from collections import defaultdict

from entlink.lab.audit.records import VERSION, ClockSample, Header
from entlink.lab.audit.report import RecordError

MAX_DRIFT = 401e-6
"""How fast two clocks, each within 200 ppm of true, can run apart."""
FOREVER = 1 << 62
_ORIGIN_BITS = 66


def _origin_of(stamp: int) -> int:
    return (stamp + FOREVER) >> _ORIGIN_BITS << _ORIGIN_BITS


class _Offsets:
    """Bounds on one clock minus another, from samples: (the other's stamp, low, high)."""

    def __init__(self, samples: list[tuple[int, int, int]]) -> None:
        samples.sort()
        self._stamps = [stamp for stamp, _, _ in samples]
        self._lows = [low for _, low, _ in samples]
        self._highs = [high for _, _, high in samples]
        # A quick round trip also narrows its slower neighbours.
        steps = [(i - 1, i) for i in range(1, len(samples))]
        for source, i in [*steps, *((b, a) for a, b in reversed(steps))]:
            low, high = self._carried(source, self._stamps[i])
            self._lows[i], self._highs[i] = max(self._lows[i], low), min(self._highs[i], high)
        self.consistent = all(map(int.__le__, self._lows, self._highs))

    def at(self, stamp: int) -> tuple[int, int]:
        after = bisect(self._stamps, stamp)
        low_before, high_before = self._carried(max(after - 1, 0), stamp)
        low_after, high_after = self._carried(min(after, len(self._stamps) - 1), stamp)
        return max(low_before, low_after), min(high_before, high_after)

    def _carried(self, sample: int, stamp: int) -> tuple[int, int]:
        drift = int(abs(stamp - self._stamps[sample]) * MAX_DRIFT) + 1
        return self._lows[sample] - drift, self._highs[sample] + drift


class Clocks:
    def __init__(self) -> None:
        self._origins: dict[str, int] = {}
        self._samples: list[tuple[int, ClockSample]] = []
        self._reference = 0
        self._offsets: dict[tuple[int, int], _Offsets] = {}
        """By the origins of the clock to convert from and of the one to convert to."""
        self._towards_reference: dict[int, int] = {}
        self.worst_error_ns = 0
        """The widest interval that a comparison of two clocks has given."""

    def origin(self, header: Header) -> int:
        """What to add to the times that follow `header`, to make them stamps."""
        if header.version != VERSION:
            raise RecordError(f"records of version {header.version}; this audit reads {VERSION}")
        return self._origins.setdefault(header.clock, len(self._origins) << _ORIGIN_BITS)

    def add_sample(self, origin: int, sample: ClockSample) -> None:
        self._samples.append((origin, sample))

    def relate_to(self, reference: int) -> None:
        """Choose the reference clock by its origin. Call it once every sample is in."""
        self._reference = reference
        bounds: defaultdict[tuple[int, int], list[tuple[int, int, int]]] = defaultdict(list)
        for origin, sample in self._samples:
            other = self._origins.setdefault(sample.clock, len(self._origins) << _ORIGIN_BITS)
            sent, received = origin + sample.t, origin + sample.until
            read, drift = other + sample.reading, int((received - sent) * MAX_DRIFT) + 1
            bounds[other, origin].append((read, sent - read, received - read))
            bounds[origin, other].append((sent, read - received - drift, read - sent))
        for clocks, samples in bounds.items():
            if (offsets := _Offsets(samples)).consistent:
                self._offsets[clocks] = offsets
        # A host that started after the reference host died is related through a third.
        reached = [reference]
        for known in reached:
            for source, target in self._offsets:
                if target == known and source not in reached:
                    self._towards_reference[source] = known
                    reached.append(source)

    def span(self, stamp: int) -> tuple[int, int]:
        """The earliest and the latest that the reference clock can have read at `stamp`."""
        reading = stamp - self._reference
        if -FOREVER < reading < FOREVER:
            return reading, reading
        origin = _origin_of(stamp)
        if origin not in self._towards_reference:
            return -FOREVER, FOREVER
        low, high = self._offsets[origin, self._towards_reference[origin]].at(stamp)
        return self.earliest(stamp + low), self.latest(stamp + high)

    def earliest(self, stamp: int) -> int:
        return self.span(stamp)[0]

    def latest(self, stamp: int) -> int:
        return self.span(stamp)[1]

    def estimate(self, stamp: int) -> int:
        """For statistics only: no verdict rests on it."""
        reading = stamp - self._reference
        return reading if -FOREVER < reading < FOREVER else sum(self.span(stamp)) // 2

    def elapsed(self, start: int, end: int) -> tuple[int, int]:
        """The least and the most time that can have passed from `start` to `end`."""
        exact = end - start
        if -FOREVER < exact < FOREVER:
            return exact, exact
        if offsets := self._offsets.get((_origin_of(end), _origin_of(start))):
            low, high = offsets.at(end)
            least, most = exact + low, exact + high
        else:
            (start_low, start_high), (end_low, end_high) = self.span(start), self.span(end)
            least, most = end_low - start_high, end_high - start_low
        self.worst_error_ns = max(self.worst_error_ns, min(most - least, FOREVER))
        return least, most
