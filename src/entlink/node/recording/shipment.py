"""What one recorder's connection has been sent, and what its store has confirmed."""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Raw, msgpack

from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.link.order import LinkOrder
from entlink.link.usage.calendar import TOLERANCE_NS
from entlink.link.usage.coverage import Mark, Told
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.milestones import Reach
from entlink.model.time import MS, NEVER, SECOND
from entlink.storage.interface import Spool
from entlink.wire.notes import parts_of
from entlink.wire.recording import MAX_UNCONFIRMED_BYTES, Batch, Hurried, Span, WindowNote
from entlink.wire.records import WindowsChanged

BATCH_BYTES = 32 << 10
"""Reading more at once would hold up the node's orders."""
_PAUSE_NS = 2 * MS
"""A node serves its orders for this long between two batches."""
_MOST_BATCHES = 8
"""A node whose turns are longer than that pause makes up for it, with up to so many in one."""
_LATE_NS = 15 * SECOND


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
    told: Told = field(default_factory=Told)
    has_windows: bool = False
    has_last_resort: bool = False
    reach: Reach | None = None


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
        self._unsent: deque[tuple[str, bytes]] = deque()
        """What has been read, after its link. A note has none."""
        self._place, self._cursor = spool.place, spool.cursor
        """The spool's, when all that it had given was last sent."""
        self._next_at = self._behind_since = NEVER
        self._sent: dict[str, _Sent] | None = None
        self._hurries: dict[str, list[_Hurry]] = {}
        """By link, the first and the last of those that are unanswered."""

    @property
    def has_room(self) -> bool:
        return self._unconfirmed_bytes < MAX_UNCONFIRMED_BYTES

    @property
    def is_done(self) -> bool:
        return self.has_room and not self.has_more

    def is_late(self, now: int) -> bool:
        return now - self._behind_since > _LATE_NS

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
        batch: Batch[Raw, Raw] = Batch(self._worker, self._number + 1, b"")
        room = BATCH_BYTES * min(1 + max(now - self._next_at, 0) // _PAUSE_NS, _MOST_BATCHES)
        place, is_reading = self._place, not self._unsent
        if self._sent is None or self._sent.keys() != ends.keys():
            self._sent = {link: (self._sent or {}).get(link) or _Sent() for link in ends}
            batch.links = [*ends]
        if is_reading:
            self._read(room, now)
        size = self._add_unsent(batch, 2 * room)
        self.has_more = bool(self._unsent) or not (is_reading and self._spool.is_at_end)
        if not self.has_more:
            size += self._add_links(batch, ends, self._sent, room - size, now)
        self._next_at = now + _PAUSE_NS if self.has_more else NEVER
        self._behind_since = min(self._behind_since, now) if self.has_more else NEVER
        is_news = size or batch.spans or batch.hurried or batch.links is not None
        if not (is_news or self._place != place):
            return None
        self._number, batch.cursor = batch.number, self._cursor
        size += 64 * (len(batch.spans) + 4)
        self._unconfirmed.append((self._number, self._place, size))
        self._unconfirmed_bytes += size
        is_routine = self._place == place and not batch.hurried and batch.links is None
        batch.can_wait = is_routine and self._unconfirmed_bytes < BATCH_BYTES
        return batch

    def _read(self, size: int, now: int) -> None:
        """An earlier release has written notes of any length."""
        for entry in self._spool.read(size):
            if entry.link:
                self._unsent.append((entry.link, entry.body))
            else:
                self._unsent += (("", part) for part in parts_of(entry.body))
        self._retry_at = now + SECOND if self._spool.failures else 0

    def _add_unsent(self, batch: Batch[Raw, Raw], room: int) -> int:
        size = 0
        while self._unsent and size < room:
            link, body = self._unsent.popleft()
            size += len(body)
            if link:
                batch.finished.append((link, Raw(body)))
            else:
                batch.notes.append(Raw(body))
        if not self._unsent:
            self._place, self._cursor = self._spool.place, self._spool.cursor
        return size

    def _add_links(
        self,
        batch: Batch[Raw, Raw],
        ends: Mapping[str, End],
        told: dict[str, _Sent],
        room: int,
        now: int,
    ) -> int:
        """If the room runs out at one link, the next batch begins with that."""
        size, links = 0, list(told)
        for number, link in enumerate(links):
            sent, end = told[link], ends[link]
            if size >= max(room, 1):
                self.has_more = True
            elif end.coverage.records:
                size += self._add_open(batch, end, sent, room - size)
            if self.has_more:
                self._sent = {each: told[each] for each in links[number:] + links[:number]}
                break
            if not sent.has_windows:
                size += self._add_windows(batch, end, sent)
            if link in self._hurries:
                self._add_hurried(batch, end, sent, now)
            if end.coverage.mark is not sent.mark:
                size += self._add_span(batch, end, sent, now)
            if end.coverage.has_no_counts and not sent.has_last_resort:
                sent.has_last_resort, ms = True, end.time_ms(now)
                batch.spans.append(Span(link, ms, ms, ms, [], is_removed=True, is_last_resort=True))
            if end.milestones.safe is not sent.reach and end.book.covered.began_ms < NEVER:
                size += self._add_reach(batch, end, sent)
        return size

    def _add_reach(self, batch: Batch[Raw, Raw], end: End, sent: _Sent) -> int:
        """A milestone waits until the store has been sent all the news before it."""
        has_windows = sent.has_windows and not end.replica.has_unsafe(WindowsChanged)
        if not (has_windows and end.coverage.has_copied_all):
            return 0
        sent.reach = end.milestones.safe
        batch.reached.append((end.link, sent.reach))
        return 24 * len(sent.reach)

    def _add_windows(self, batch: Batch[Raw, Raw], end: End, sent: _Sent) -> int:
        """Their notes expire long before they do, and the store may have lost those."""
        sent.has_windows = end.replica.state is SERVING and not end.replica.has_unsafe(
            WindowsChanged
        )
        if not (sent.has_windows and end.book.windows):
            return 0
        note = msgpack.encode(WindowNote(end.link, tuple(end.book.windows.values())))
        batch.notes += map(Raw, parts_of(note))
        return len(note)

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

    def _add_span(self, batch: Batch[Raw, Raw], end: End, sent: _Sent, now: int) -> int:
        coverage, mark = end.coverage, end.coverage.mark
        if mark:
            whole_ms = coverage.latest_ms(now - self._spool.whole_for_ns)
            was_behind = whole_ms > sent.whole_ms + TOLERANCE_NS // MS
            if was_behind or sent.missed_ns != self._spool.missed_ns:
                sent.missed_ns, sent.whole_ms = self._spool.missed_ns, whole_ms
        sent.mark = mark
        sent.records = {o: body for o, body in sent.records.items() if o in coverage.records}
        if not (span := coverage.span(sent.whole_ms, sent.hurry, sent.told)):
            return 0
        batch.spans.append(span)
        return len(msgpack.encode(span.counts))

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
