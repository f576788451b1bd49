"""What one recorder's connection has been sent, and what its store has confirmed."""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Raw

from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.link.usage.calendar import TOLERANCE_NS
from entlink.link.usage.coverage import Mark
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.time import MS, NEVER, SECOND
from entlink.storage.interface import Spool
from entlink.wire.recording import Batch, Hurried

BATCH_BYTES = 32 << 10
"""Reading more at once would hold up the node's orders."""
MAX_UNCONFIRMED_BYTES = 1 << 20
_PAUSE_NS = 2 * MS
"""A node serves its orders for this long between two batches."""


@dataclass(slots=True)
class _Sent:
    """What the store has been told of one link."""

    mark: Mark | None = None
    records: dict[LinkOrder, bytes] = field(default_factory=dict)
    missed_ns: int = -NEVER
    whole_ms: int = 0
    """The spool's `missed_ns` on the link's calendar. A store would keep each new estimate."""
    hurry: int = 0
    """The last `Hurry` that a mark has followed."""


class _Hurry(NamedTuple):
    ref: int
    at: int
    until: int
    """It waits for a mark until then."""


class Shipment:
    def __init__(self, spool: Spool, worker: int) -> None:
        self.confirmed = spool.place
        """The store has all that the archive's files have before this place."""
        self.has_more = True
        self._spool = spool
        self._worker = worker
        self._number = self._retry_at = self._unconfirmed_bytes = 0
        self._unconfirmed: deque[tuple[int, int, int]] = deque()  # numbers, places and sizes
        self._sent: dict[str, _Sent] | None = None
        self._hurries: dict[str, list[_Hurry]] = {}
        """By link, the first and the last of those that are unanswered."""

    @property
    def has_room(self) -> bool:
        return self._unconfirmed_bytes < MAX_UNCONFIRMED_BYTES

    @property
    def is_done(self) -> bool:
        return self.has_room and not self.has_more

    def due_at(self, now: int) -> int:
        """When to read on, or else to answer a `Hurry`, even with no span."""
        if self.has_more:
            return max(now + _PAUSE_NS, self._retry_at)
        return min((each[0].until for each in self._hurries.values()), default=NEVER)

    def hurry(self, link: str, ref: int, now: int, *, expects_mark: bool) -> None:
        """A stream of requests does not put off the answer to the first."""
        last = _Hurry(ref, now, now + ANSWER_PATIENCE_NS * expects_mark)
        self._hurries[link] = [*self._hurries.get(link, [])[:1], last]

    def stored(self, number: int) -> None:
        while self._unconfirmed and self._unconfirmed[0][0] <= number:
            _, self.confirmed, size = self._unconfirmed.popleft()
            self._unconfirmed_bytes -= size

    def next_batch(self, ends: Mapping[str, End], now: int) -> Batch[Raw, Raw] | None:
        """Spans come only after all that has been filed, as they leave out the finished orders."""
        if now < self._retry_at:
            return None
        spool, place = self._spool, self._spool.place
        entries = spool.read(BATCH_BYTES)
        self._retry_at = now + SECOND if spool.failures else 0
        batch: Batch[Raw, Raw] = Batch(self._worker, self._number + 1, b"")
        size = 0
        for entry in entries:
            size += len(entry.body)
            if entry.link:
                batch.finished.append((entry.link, Raw(entry.body)))
            else:
                batch.notes.append(Raw(entry.body))
        if self._sent is None or self._sent.keys() != ends.keys():
            self._sent = {link: (self._sent or {}).get(link) or _Sent() for link in ends}
            batch.links = [*ends]
        self.has_more = not spool.is_at_end
        for link, end in ends.items() if spool.is_at_end else ():
            sent, coverage = self._sent[link], end.coverage
            if coverage.records:
                size += self._add_open(batch, end, sent, BATCH_BYTES - size)
                if self.has_more:
                    break
            if link in self._hurries:
                self._add_hurried(batch, end, sent, now)
            if coverage.mark is not sent.mark:
                self._add_span(batch, end, sent, now)
        is_news = size or batch.spans or batch.hurried or batch.links is not None
        if not (is_news or spool.place != place):
            return None
        self._number, batch.cursor = batch.number, spool.cursor
        size += 64 * (len(batch.spans) + 4)
        self._unconfirmed.append((self._number, spool.place, size))
        self._unconfirmed_bytes += size
        is_routine = spool.place == place and not batch.hurried and batch.links is None
        batch.can_wait = is_routine and self._unconfirmed_bytes < BATCH_BYTES
        return batch

    def _add_open(self, batch: Batch[Raw, Raw], end: End, sent: _Sent, room: int) -> int:
        size = 0
        for order, body in end.coverage.records.items():
            if sent.records.get(order) != body and end.coverage.is_open(order):
                if size and size >= room:
                    self.has_more = True
                    break
                batch.open.append((end.link, Raw(body)))
                sent.records[order], size = body, size + len(body)
        return size

    def _add_span(self, batch: Batch[Raw, Raw], end: End, sent: _Sent, now: int) -> None:
        coverage, mark = end.coverage, end.coverage.mark
        if mark:
            whole_ms = coverage.latest_ms(now - self._spool.whole_for_ns)
            was_behind = whole_ms > sent.whole_ms + TOLERANCE_NS // MS
            if was_behind or sent.missed_ns != self._spool.missed_ns:
                sent.missed_ns, sent.whole_ms = self._spool.missed_ns, whole_ms
        sent.mark = mark
        sent.records = {o: body for o, body in sent.records.items() if o in coverage.records}
        batch.spans += filter(None, [coverage.span(sent.whole_ms, sent.hurry)])

    def _add_hurried(self, batch: Batch[Raw, Raw], end: End, sent: _Sent, now: int) -> None:
        waiting, mark = self._hurries[end.link], end.coverage.mark
        for hurry in list(waiting):
            if mark and mark.is_since >= hurry.at:
                sent.hurry, sent.mark = hurry.ref, None
            elif now < hurry.until:
                return
            batch.hurried.append(Hurried(end.link, hurry.ref, end.host.wall_ns() // SECOND))
            del waiting[0]
        del self._hurries[end.link]
