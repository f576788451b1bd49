"""The lead's measured orders in one epoch: the table that both devices run, and its batches."""

from dataclasses import dataclass

from entlink.hardware.device import Stream
from entlink.link.end import End
from entlink.link.history import rules
from entlink.link.order import LinkOrder
from entlink.model.limits import WINDOW
from entlink.model.time import NEVER, SECOND
from entlink.policy.job import Job
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import StreamTable
from entlink.wire.records import STAMP_BITS

FIRST_BATCH_NS = SECOND // 2
"""An epoch's end loses the open batches, so an order that outlives one gets a short batch next."""
_TRIPS_A_TABLE, _BURST = 16, 4
_WIDEN_AFTER_NS = SECOND
_SPENT = StreamTable([], (), [], can_wait=True)


@dataclass(slots=True)
class _Running:
    order: LinkOrder
    job: Job
    count: int = 0
    """The successes that the lead has heard of."""
    until: int = 0
    """How far the order's readers let `count` go."""
    row: tuple[int, Stream] | None = None
    """The order's rank and its stream, as the devices have them."""
    has_run: bool = False
    last_progress: tuple[int, int] = (-1, 0)
    """With a narrow window: how far both readers have acknowledged, and since when."""


class MeasuredStreams:
    def __init__(self, end: End) -> None:
        self._end = end
        self._running: dict[int, _Running] = {}  # by stream, which is the order's first stamp
        self._changed_at = -NEVER

    def clear(self) -> None:
        """A new epoch has begun, in which the devices have no table."""
        self._running.clear()

    def update(self, order: LinkOrder, job: Job, now: int, *, attended: bool) -> None:
        """A slow reader holds back its own order. Its window is topped up in few, large steps."""
        record = order.record
        running = self._running.setdefault(record.opened, _Running(order, job))
        missing, room = (
            rules.missing(record),
            self._window(running, now) - record.committed + rules.acknowledged(record),
        )
        if record.commits and rules.may_lose_too_much(record):
            room = 0  # One batch at a time still lets both applications save their voids.
        credit = max(min(missing, room), 0) if attended else 0
        until = running.count + credit
        if running.row and credit < missing:
            earlier = running.until
            until = earlier if running.count + credit // 2 < earlier <= until else until
        running.until = until
        if job.owed_until:  # The batch closes with the instalment, so the lead hears at once.
            until = min(until, running.count + job.owed_until - job.made)
        is_resuming = not running.count and record.opened >> STAMP_BITS != self._end.book.epoch
        batch_ns = min(job.batch_ns, FIRST_BATCH_NS) if is_resuming else job.batch_ns
        row = job.rank, Stream(record.opened, until, job.stream_weight, batch_ns, job.setting)
        if row != running.row:
            running.row = row
            self._publish_soon(now, is_urgent=not running.has_run)
            running.has_run |= until > 0

    def _window(self, running: _Running, now: int) -> int:
        """A narrow window doubles while a reader is silent, as that may be waiting for more."""
        order = running.order
        if (window := rules.window(order.record)) == WINDOW:
            return window
        if (through := rules.acknowledged(order.record)) != running.last_progress[0]:
            running.last_progress = through, now
        doublings = min((now - running.last_progress[1]) // _WIDEN_AFTER_NS, WINDOW.bit_length())
        if window << doublings >= WINDOW:
            return WINDOW
        self._end.alarms.setdefault((self._widen, order.record.opened), now + _WIDEN_AFTER_NS)
        return window << doublings

    def _widen(self, stream: int, now: int) -> None:
        if running := self._running.get(stream):
            self._end.role.advance(running.order, now)

    def heard(self, stream: int, count: int) -> LinkOrder | None:
        if running := self._running.get(stream):
            running.count += count
        return running.order if running else None

    def drop(self, order: LinkOrder, now: int) -> None:
        """A stream that has had its count holds up nothing, so the devices need not hear yet."""
        if running := self._running.pop(order.record.opened, None):
            is_spent = running.row and running.count >= running.row[1].until
            if not is_spent or (self._publish, None) in self._end.alarms:
                self._publish_soon(now, is_urgent=True)
            elif not self._running:
                self._end.peer.send(_SPENT, Pace.LATER)
                self._end.measure(_SPENT)

    def _publish_soon(self, now: int, *, is_urgent: bool) -> None:
        """No pair is measured while a table is on its way, so running streams must not change it
        all the time.
        """
        alarms, at = self._end.alarms, now
        if not is_urgent and (self._publish, None) not in alarms:
            every_ns = min(_TRIPS_A_TABLE * self._end.peer.usual_rtt_ns, FIRST_BATCH_NS)
            at = max(self._changed_at + every_ns, now)
            self._changed_at = max(self._changed_at + every_ns, now - _BURST * every_ns)
        if is_urgent or (self._publish, None) not in alarms:
            alarms[self._publish, None] = at

    def _publish(self, _: None, now: int) -> None:
        """Send one table for all of a turn's changes, since each table has every stream."""
        rows = sorted(
            (bool(r.row[1].weight), r.row[0], stream, r.row[1], r.order.name)
            for stream, r in self._running.items()
            if r.row
        )
        ranks = [rank for shares, rank, *_ in rows if not shares]
        table = StreamTable([row[-1] for row in rows], tuple([row[-2] for row in rows]), ranks)
        self._end.peer.send(table)
        self._end.measure(table)
