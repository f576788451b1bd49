"""What one end can tell a record store: its open orders, and the time whose orders it has.

Every few seconds the lead sends its time, which the follower echoes. The channel keeps its order,
so both then have every order that was admitted before that time, and neither has been replaced.
Each copies its open orders at that moment. The copies count once both disks have all facts so far,
since a store that knew more than they do would take a power cut for two old disks.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from msgspec import msgpack

from entlink.link.history.entries import Covered
from entlink.link.history.replica import SERVING, Replica
from entlink.link.order import LinkOrder
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Marked, WantMark
from entlink.wire.recording import Span

IDLE_MARK_NS = 60 * SECOND
_MAX_UNSAFE = 8
_PASSAGE_MS = 1000
"""The lead's time has surely once reached the follower within this."""

_NO_NEWS = None, (), (), 0, 0, 0, (0, 0), False

_encode = msgpack.Encoder().encode


@dataclass(slots=True)
class Audience:
    """A node's recorders."""

    is_expected: bool = False
    """Whether the network has any."""
    is_present: bool = False
    wake_at: int = NEVER
    """When to send them more."""


@dataclass(slots=True, eq=False)
class Mark:
    ms: int
    is_since: int
    """The lead made it after this time, on this node's clock."""
    is_urgent: bool
    is_echoed: bool


@dataclass(slots=True)
class _Copies:
    facts: tuple[int, int]
    records: dict[LinkOrder, bytes]
    mark: Mark | None = None
    """With a mark, they are all of the open orders."""


class Coverage:
    def __init__(
        self,
        replica: Replica,
        channel: Channel,
        audience: Audience,
        time_ms: Callable[[int], int],
    ) -> None:
        """`time_ms` is the link's calendar."""
        self.mark: Mark | None = None
        """The last one that counts."""
        self.records: dict[LinkOrder, bytes] = {}
        """Orders that were open then or since, as both disks have them."""
        self.unsafe: deque[_Copies] = deque()
        self._replica, self._book = replica, replica.book
        self._channel = channel
        self._audience = audience
        self._time_ms = time_ms
        self._marked_at = self._asked_at = -NEVER
        self._marked_facts = 0, 0
        self._offset_ms = -NEVER  # of the lead's calendar from this node's clock, at most
        self._early_ms = NEVER  # the first mark of a calendar that has been set back
        self._news: dict[LinkOrder, tuple[object, ...]] = {}

    def new_session(self) -> None:
        self.unsafe.clear()
        self.mark, self.records, self._news = None, {}, {}
        self._marked_at = self._asked_at = self._offset_ms = -NEVER

    def span(self, whole_for_ns: int, now: int) -> Span | None:
        """The store has this end's `records`, and what it has filed within `whole_for_ns`."""
        covered, book = self._book.covered, self._book
        if self.mark is None or not covered.since_ms:
            return None
        since_ms = covered.since_ms if covered.since_ms <= self.mark.ms else self._early_ms
        lost_ms = covered.lost_ms if covered.lost_ms <= since_ms else 0
        if (whole_ms := self._offset_ms + (now - whole_for_ns) // MS) > since_ms:
            since_ms = lost_ms = whole_ms
        if since_ms > self.mark.ms:
            return None
        still_open = [order.record.opened for order in self.records if self.is_open(order)]
        times = since_ms, self.mark.ms, lost_ms
        return Span(book.link, *times, still_open, self._is_removed, covered.began_ms)

    def is_open(self, order: LinkOrder) -> bool:
        return self._book.open.get(order.name) is order

    # Marking

    def keep_house(self, now: int) -> bool:
        """Returns whether the link may have something to send."""
        self._news = {order: news for order, news in self._news.items() if self.is_open(order)}
        is_busy = self._replica.facts != self._marked_facts
        is_due = not self.unsafe and (is_busy or now - self._marked_at >= IDLE_MARK_NS)
        return is_due and self._mark(now, Pace.ONCE if is_busy else Pace.LATER)

    def begin_session(self, now: int) -> None:
        """Call before the session admits any order."""
        if self._audience.is_expected:
            self._mark(now, Pace.URGENT)

    def hurry(self, now: int) -> bool:
        """Returns whether a mark from after this moment is likely to count soon."""
        if self._is_paired(now) and not (self._book.leads or self._is_sure_alone):
            self._channel.send(WantMark(now))
            return True
        return self._mark(now, Pace.URGENT)

    def peer_asks(self, wanted: WantMark, now: int) -> None:
        self._asked_at = wanted.asked_at
        self._mark(now, Pace.URGENT)

    def peer_says(self, marked: Marked, now: int) -> None:
        is_urgent = marked.pace == Pace.URGENT
        if not self._book.leads:
            self._channel.send(marked, Pace(marked.pace))
            self._take(Mark(marked.ms, marked.asked_at, is_urgent, True), _PASSAGE_MS, now)
            return
        for copies in self.unsafe:
            if copies.mark and copies.mark.ms == marked.ms:
                copies.mark.is_echoed = True
        if self._book.open:  # The follower's copies also have its facts since the mark.
            self._replica.make_safe(is_urgent=is_urgent)
        self.take_safe()

    def _mark(self, now: int, pace: Pace) -> bool:
        is_alone, marks = self._is_sure_alone, sum(bool(copies.mark) for copies in self.unsafe)
        if marks >= _MAX_UNSAFE or not (is_alone or (self._book.leads and self._is_paired(now))):
            return False
        ms = self._time_ms(now)
        if not is_alone:
            self._channel.send(Marked(ms, self._asked_at, pace), pace)
        self._take(Mark(ms, now, pace is Pace.URGENT, is_echoed=is_alone), 0, now)
        return True

    def _is_paired(self, now: int) -> bool:
        is_serving = self._replica.state is SERVING and not self._replica.is_alone
        return is_serving and not self._channel.is_silent(now)

    @property
    def _is_removed(self) -> bool:
        return self._book.removed.is_in_force

    @property
    def _is_sure_alone(self) -> bool:
        """A removed link admits nothing, so an end that had all of its orders needs no peer."""
        replica, book = self._replica, self._book
        is_settled = replica.is_alone or not book.open
        return self._is_removed and is_settled and (replica.has_merged or book.had_all_at_removal)

    def _take(self, mark: Mark, passage_ms: int, now: int) -> None:
        replica, covered = self._replica, self._book.covered
        if not covered.since_ms:
            lost_ms = mark.ms if covered.follows_loss else covered.lost_ms
            replica.save(Covered(mark.ms, lost_ms, began_ms=covered.began_ms or mark.ms))
        elif mark.ms < covered.since_ms:
            self._early_ms = min(self._early_ms, mark.ms)
        offset_ms = mark.ms + passage_ms - now // MS
        self._offset_ms = max(self._offset_ms, offset_ms) if passage_ms else offset_ms
        self._marked_at, self._marked_facts = now, replica.facts
        if self._book.open:  # The peer may have a recorder, even if this end has none.
            replica.make_safe(is_urgent=mark.is_urgent)
        if self._audience.is_present and len(self.unsafe) < 2 * _MAX_UNSAFE:
            records = {order: _encode(order.record) for order in self._book.open.values()}
            self.unsafe.append(_Copies(replica.facts if records else (0, 0), records, mark))
            self.take_safe()

    # Copying

    def review(self, order: LinkOrder) -> None:
        """Old disks could undo its verdict, losses and seats, so those go at once."""
        record, notes = order.record, order.record.notes
        seats = record.holder.generation, notes.seats[0].generation, notes.seats[1].generation
        lost = record.cursors[0].lost, record.cursors[1].lost
        news = record.verdict, *lost, *seats, notes.voided_through, notes.cancelled
        if news == self._news.get(order, _NO_NEWS) or self._replica.state is not SERVING:
            return
        self._news[order] = news
        self._replica.make_safe(is_urgent=True)
        if self._audience.is_present:
            if len(self.unsafe) < _MAX_UNSAFE or self.unsafe[-1].mark:
                self.unsafe.append(_Copies((0, 0), {}))
            copies = self.unsafe[-1]
            copies.facts, copies.records[order] = self._replica.facts, _encode(record)
            self.take_safe()

    def take_safe(self) -> None:
        """Call when either disk has more."""
        while self.unsafe and self._replica.are_safe(*(copies := self.unsafe[0]).facts):
            if (mark := copies.mark) is None:
                self.records |= copies.records
            elif mark.is_echoed:
                self.mark, self.records = mark, copies.records
            else:
                return
            self.unsafe.popleft()
            if self._audience.is_present and (mark is None or mark.is_urgent):
                self._audience.wake_at = 0
