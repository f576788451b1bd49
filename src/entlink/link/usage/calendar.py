"""Names the hour in which an order counts.

That is the lead's wall clock's, unless two witnesses agree that it is wrong. They are the
follower's wall clock, and the link's clock, which was set from a wall clock and follows no jump.
"""

from collections.abc import Callable

from entlink.model.time import SECOND
from entlink.wire.channel import Channel, Pace
from entlink.wire.usage import HOUR_NS, WallTime

TOLERANCE_NS = 60 * SECOND
"""Wall clocks that differ by no more than this agree."""
_UNSET_BEFORE_NS = 1_700_000_000 * SECOND
"""Two clocks that were never set agree too, on some time long before entlink existed."""


class Calendar:
    __slots__ = ("_channel", "_offset_ns", "_told_at", "_wall_ns")

    def __init__(self, wall_ns: Callable[[], int], channel: Channel) -> None:
        self._wall_ns = wall_ns
        self._channel = channel
        self._offset_ns: int | None = None
        """How far the follower's wall clock was ahead of this node's steady one, as last told."""
        self._told_at = 0

    # At the lead

    def peer_says(self, theirs: WallTime, now: int) -> None:
        self._offset_ns = theirs.wall_s * SECOND - now

    def hour(self, link_now: int, now: int) -> int:
        own = self._wall_ns()
        if self._offset_ns is not None and abs(own - now - self._offset_ns) > TOLERANCE_NS:
            theirs = now + self._offset_ns
            if theirs > _UNSET_BEFORE_NS and 2 * abs(theirs - link_now) < abs(theirs - own):
                return theirs // HOUR_NS
        return own // HOUR_NS

    # At the follower

    def tell(self, now: int, pace: Pace = Pace.LATER) -> None:
        wall_ns = self._wall_ns()
        self._offset_ns, self._told_at = wall_ns - now, now
        self._channel.send(WallTime(wall_ns // SECOND), pace)

    def keep_house(self, now: int) -> None:
        """Tell the time after a jump, and hourly, as the ends' steady clocks drift apart."""
        has_jumped = abs(self._wall_ns() - now - (self._offset_ns or 0)) > TOLERANCE_NS // 2
        if has_jumped or now - self._told_at > HOUR_NS:
            self.tell(now, Pace.URGENT)
