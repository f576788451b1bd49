"""The failures that a link's lead and its station keep for each other, in memory.

Each is kept until its order's deadline has passed, as old disks could revive the order until then.
"""

from bisect import bisect
from collections.abc import Iterable
from itertools import groupby

from entlink.model.orders import Reason
from entlink.model.time import NEVER, SECOND

MAX_FAILED_ORDERS = 4096
"""Past this the lead merges them, which leaves at most one for each history and open order."""

Opening = tuple[int, int]
"""The history in which an order was opened, and its stamp. Stamps repeat after two old disks."""
Openings = tuple[Opening, Opening]
"""The orders of one history that were opened from the first through the second."""
Failures = list[tuple[Openings, Reason, int]]
"""Each says for how much longer it must be kept, since the two clocks differ."""


class FailedOrders:
    def __init__(self) -> None:
        self._kept: dict[Openings, tuple[Reason, int]] = {}  # with until when
        self._ranges: set[Openings] = set()  # those of more than one order
        self._sweep_at = -NEVER

    def reason_for(self, opened: Opening, at: int) -> Reason | None:
        """Why the order has failed, if that is known and will be kept until this time."""
        reason, until = self._kept.get((opened, opened), (None, -NEVER))
        return reason if at <= until else None

    def is_over(self, opened: Opening, at: int) -> bool:
        """A range shows no more than this, as it covers fulfilled orders too."""
        around = (each for each in self._ranges if each[0] <= opened <= each[1])
        is_in_range = any(at <= self._kept[each][1] for each in around)
        return is_in_range or self.reason_for(opened, at) is not None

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

    def merged(self, still_open: Iterable[Opening], now: int) -> Failures:
        """The ranges to add in place of too many failures. Every order within them is over."""
        if len(self._kept) <= MAX_FAILED_ORDERS:
            return []
        spared = sorted(opened for opened in still_open if not self.is_over(opened, now))
        ranges: Failures = []
        unexpired = sorted(stamps for stamps, _, _ in self.listed(now))
        for _, between in groupby(unexpired, lambda stamps: _gap_of(stamps[0], spared)):
            if len(group := list(between)) > 1:
                stamps = group[0][0], max(last for _, last in group)
                until = max(self._kept[each][1] for each in group)
                ranges.append((stamps, Reason.HISTORY_LOST, until - now))
        return ranges


def _gap_of(opened: Opening, spared: list[Opening]) -> tuple[int, int]:
    """It is the same for orders of one history that have no spared order between them."""
    history, _ = opened
    return history, bisect(spared, opened)
