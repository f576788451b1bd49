"""Names the time at which an order is admitted, and so the hour in which it counts.

That is the lead's wall clock's, unless two witnesses agree that it is wrong. They are the
follower's wall clock, and the link's clock, which was set from a wall clock and follows no jump.
Both ends may jump together, so after a jump of its own the lead asks the follower again.
"""

from collections.abc import Callable

from entlink.link.history.book import Book
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.slotted import Slotted
from entlink.model.time import MS, SECOND
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import WallTime
from entlink.wire.usage import HOUR_NS

TOLERANCE_NS = 60 * SECOND
"""Wall clocks that differ by no more than this agree."""
_UNSET_BEFORE_NS = 1_700_000_000 * SECOND
"""Two clocks that were never set agree too, on some time long before entlink existed."""


class Calendar(metaclass=Slotted):
    def __init__(self, wall_ns: Callable[[], int], channel: Channel, book: Book) -> None:
        self._book, self._leads = book, book.leads
        self._wall_ns = wall_ns
        self._channel = channel
        self._offset_ns: int | None = None
        """How far the follower's wall clock was ahead of this node's steady one, as last told."""
        self._own_offset_ns = 0
        """How far this end's own wall clock was ahead at that time."""
        self._told_at = 0
        self._waiting: list[Callable[[int], None]] | None = None
        """What the lead has put off. It is None unless the follower owes an answer."""

    def peer_says(self, theirs: WallTime, now: int) -> None:
        if not self._leads:
            self.tell(now, Pace.URGENT)
            return
        self._offset_ns, self._own_offset_ns = theirs.wall_ms * MS - now, self._wall_ns() - now
        self._stop_waiting(now)

    def tell(self, now: int, pace: Pace = Pace.LATER) -> None:
        wall_ns = self._wall_ns()
        self._own_offset_ns, self._told_at = wall_ns - now, now
        self._channel.send(WallTime(wall_ns // MS), pace)

    def keep_house(self, now: int) -> None:
        """The follower tells its time after a jump, and hourly, as steady clocks drift apart."""
        if self._leads:
            if now - self._told_at > ANSWER_PATIENCE_NS:
                self._stop_waiting(now)
        elif self._has_jumped(now) or now - self._told_at > HOUR_NS:
            self.tell(now, Pace.URGENT)

    def _has_jumped(self, now: int) -> bool:
        return 2 * abs(self._wall_ns() - now - self._own_offset_ns) > TOLERANCE_NS

    # At the lead

    def ask_after_jump(self, now: int) -> bool:
        """Returns whether new orders must wait for the follower's answer."""
        if self._has_jumped(now):
            self.tell(now, Pace.URGENT)
            self._waiting = self._waiting or []
        return self._waiting is not None

    def once_answered(self, step: Callable[[int], None], now: int) -> None:
        if self._waiting is None:
            step(now)
        else:
            self._waiting.append(step)

    def _stop_waiting(self, now: int) -> None:
        steps, self._waiting = self._waiting or (), None
        for step in steps:
            step(now)

    def time_ms(self, link_now: int, now: int) -> int:
        own = self._wall_ns()
        if self._offset_ns is not None and abs(own - now - self._offset_ns) > TOLERANCE_NS:
            theirs = now + self._offset_ns
            if theirs > _UNSET_BEFORE_NS and 2 * abs(theirs - link_now) < abs(theirs - own):
                own = theirs
        if (ms := own // MS) < (closed_ms := self._book.covered.closed_ms):
            return closed_ms if closed_ms - ms <= TOLERANCE_NS // MS else ms  # It may be billed.
        return ms
