"""The lead's measured orders in one epoch: the table that both devices run, and its batches."""

from dataclasses import dataclass

from entlink.hardware.device import Stream
from entlink.link.end import End
from entlink.link.history import rules
from entlink.link.order import Order
from entlink.model.limits import WINDOW
from entlink.model.time import SECOND
from entlink.policy.interface import Job
from entlink.wire.peer_messages import Table
from entlink.wire.records import STAMP_BITS

FIRST_BATCH_NS = SECOND // 2
"""An epoch's end loses the open batches, so an order that outlives one gets a short batch next."""


@dataclass(slots=True)
class _Running:
    order: Order
    job: Job
    count: int = 0
    """Successes heard of."""
    row: tuple[int, Stream] | None = None
    """Its rank and its stream, as the devices have them."""


class Streams:
    def __init__(self, end: End) -> None:
        self._end = end
        self._running: dict[int, _Running] = {}  # by stream, which is the order's first stamp

    def clear(self) -> None:
        """A new epoch has begun, in which the devices have no table."""
        self._running.clear()

    def update(self, order: Order, job: Job, now: int, *, attended: bool) -> None:
        """A slow reader holds back its own order. Its window is topped up in few, large steps."""
        record = order.record
        running = self._running.setdefault(record.opened, _Running(order, job))
        missing, room = (
            rules.missing(record),
            WINDOW - record.committed + rules.acknowledged(record),
        )
        credit = max(min(missing, room), 0) if attended else 0
        until = running.count + credit
        if running.row and credit < missing:
            earlier = running.row[1].until
            until = earlier if running.count + credit // 2 < earlier <= until else until
        is_resuming = not running.count and record.opened >> STAMP_BITS != self._end.book.epoch
        batch_ns = min(job.batch_ns, FIRST_BATCH_NS) if is_resuming else job.batch_ns
        row = job.rank, Stream(record.opened, until, job.stream_weight, batch_ns, job.setting)
        if row != running.row:
            running.row = row
            self._end.alarms[self._publish, None] = now

    def heard(self, stream: int, count: int) -> Order | None:
        if running := self._running.get(stream):
            running.count += count
        return running.order if running else None

    def drop(self, order: Order, now: int) -> None:
        if self._running.pop(order.record.opened, None):
            self._end.alarms[self._publish, None] = now

    def _publish(self, _: None, now: int) -> None:
        """Once for all of a turn's changes, since each table has every stream."""
        rows = sorted(
            (bool(r.row[1].weight), r.row[0], stream, r.row[1], r.order.name)
            for stream, r in self._running.items()
            if r.row
        )
        ranks = [rank for shares, rank, *_ in rows if not shares]
        table = Table([row[-1] for row in rows], tuple([row[-2] for row in rows]), ranks)
        self._end.peer.send(table)
        self._end.measure(table)
