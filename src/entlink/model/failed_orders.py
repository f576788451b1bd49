"""The failures that a link's lead and its station keep for each other, in memory.

Each is kept until its order's deadline has passed, as old disks could revive the order until then.
"""

from bisect import bisect
from collections.abc import Iterable
from itertools import groupby

from entlink.model.orders import Reason
from entlink.model.time import NEVER, SECOND

MAX_FAILED_ORDERS = 4096
"""Past this the lead merges them, which leaves at most one more than the link has open orders."""

Stamps = tuple[int, int]
"""The orders that were opened from the first stamp through the second."""
Failures = list[tuple[Stamps, Reason, int]]
"""Each says for how much longer it must be kept, since the two clocks differ."""


class FailedOrders:
    def __init__(self) -> None:
        self._kept: dict[Stamps, tuple[Reason, int]] = {}  # with until when
        self._ranges: set[Stamps] = set()  # those of more than one order
        self._sweep_at = -NEVER

    def reason_for(self, opened: int, at: int) -> Reason | None:
        """Why the order has failed, if that is known and will be kept until this time."""
        for first, last in ((opened, opened), *self._ranges):
            reason, until = self._kept.get((first, last), (None, -NEVER))
            if first <= opened <= last and at <= until:
                return reason
        return None

    def add(self, failures: Failures, now: int) -> None:
        self._forget_expired(now)
        for (first, last), reason, for_ns in failures:
            within = [(first, last)]
            if first < last:
                within = [each for each in self._kept if first <= each[0] and each[1] <= last]
                self._ranges = self._ranges.difference(within) | {(first, last)}
            earlier = [self._kept.pop(each)[1] for each in within if each in self._kept]
            self._kept[first, last] = reason, max([now + for_ns, *earlier])

    def listed(self, now: int) -> Failures:
        kept = self._kept.items()
        return [(stamps, reason, until - now) for stamps, (reason, until) in kept if until >= now]

    def _forget_expired(self, now: int) -> None:
        if self._kept and now >= self._sweep_at:
            self._sweep_at = now + SECOND
            self._kept = {stamps: kept for stamps, kept in self._kept.items() if kept[1] >= now}
            self._ranges.intersection_update(self._kept)

    def merged(self, still_open: Iterable[int], now: int) -> Failures:
        """The ranges to add in place of too many failures. Every order within them is over."""
        if len(self._kept) <= MAX_FAILED_ORDERS:
            return []
        spared = sorted(opened for opened in still_open if not self.reason_for(opened, now))
        ranges: Failures = []
        unexpired = sorted(stamps for stamps, _, _ in self.listed(now))
        for _, between in groupby(unexpired, lambda stamps: bisect(spared, stamps[0])):
            if len(group := list(between)) > 1:
                stamps = group[0][0], max(last for _, last in group)
                until = max(self._kept[each][1] for each in group)
                ranges.append((stamps, Reason.HISTORY_LOST, until - now))
        return ranges
