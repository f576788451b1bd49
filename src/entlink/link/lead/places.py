"""Where each order stood in the link's queue, and whether others have been promised that since."""

from collections.abc import Collection, Iterable, Mapping

from entlink.link.history import rules
from entlink.link.order import LinkOrder
from entlink.policy.interface import Job


class Places:
    def __init__(self) -> None:
        self._newest = 0  # the stamp of the last admission

    def admitted(self, order: LinkOrder) -> None:
        self._newest = order.placed_until = order.record.opened

    def recall(self, orders: Collection[LinkOrder]) -> None:
        """From the records of those that this process has not placed.

        A stored one without a grant has lost its place if a later one may have overlooked it.
        """
        self._newest = max([self._newest, *(order.record.opened for order in orders)])
        overlooked = max([order.record.overlooked for order in orders], default=0)
        for order in orders:
            if not order.placed_until:
                record = order.record
                has_place = record.grant or not order.stored or record.opened > overlooked
                order.placed_until = self._newest if has_place else record.opened
                order.behind_ns = record.behind_ns

    def keep(self, order: LinkOrder, job: Job) -> None:
        """As an epoch ends."""
        self.lose(order, job)
        if not job.has_lapsed:
            order.behind_ns = behind_ns(job)

    def lose(self, order: LinkOrder, job: Job) -> None:
        order.behind_ns = None
        if not job.has_lapsed:
            order.placed_until = self._newest

    def in_turn(self, orders: Collection[LinkOrder]) -> list[tuple[LinkOrder, int]]:
        """Those to put back, with their ranks. One with 0 has to find its place after the rest."""
        ranks = [
            (order, 0 if self.has_lapsed(order) else order.due + order.behind_ns)
            for order in orders
            if order.behind_ns is not None
        ]
        return sorted(ranks, key=lambda each: (not each[1], each[0].record.opened))

    def has_lapsed(self, order: LinkOrder) -> bool:
        return self._newest > order.placed_until


def newest_without_place(orders: Iterable[LinkOrder], jobs: Mapping[str, Job]) -> int:
    """The stamp of that stored order, or 0."""
    stamps = [
        order.record.opened
        for order in orders
        if order.stored
        and not (order.record.ended or order.standing)
        and (order.name not in jobs or jobs[order.name].has_lapsed)
        and rules.missing(order.record) > 0
    ]
    return max(stamps, default=0)


def behind_ns(job: Job) -> int:
    """Unlike its rank, this holds on any clock."""
    return max(job.rank - job.deadline, 0)
