"""The windows on a link's calendar, and the time that other orders leave for theirs.

A window's orders are not known in advance, so it gets no turns. Instead every other order's chance
assumes that they will go first, and take the window's part of its time. Short orders are excused
while they would be over in time anyway, so a window that is not used costs them next to nothing.
"""

from bisect import bisect
from dataclasses import dataclass
from operator import attrgetter
from typing import Literal

from entlink.model.time import NEVER, SECOND
from entlink.policy.timeline import Claim, Timeline

_AHEAD_NS = SECOND
"""Short orders allow for a window so long before its start, and for deadlines of this length."""
_REMEMBERED_NS = 900 * SECOND
_STARTS, _SIZE = attrgetter("starts"), attrgetter("part", "qubits")
Resource = Literal["part", "qubits"]


@dataclass(slots=True, eq=False)
class Slice:
    """What one window has of the link. Its times are on the wall clock."""

    flow: str
    starts: int
    ends: int
    part: float
    qubits: float
    tightest_ns: int = _AHEAD_NS
    tight_until: int = 0
    """It has had an order with a deadline of `tightest_ns`, and expects more until then."""


class Slices:
    """The policy reads no clock. The lead calls `set_clock` before each step of planning.

    A question about all windows costs about as much as one about a few.
    """

    def __init__(self) -> None:
        self.all: dict[Slice, tuple[float, float]] = {}
        """Each with the part and the qubits that the `timelines` have of it."""
        self.timelines: dict[Resource, Timeline] = {"part": Timeline(), "qubits": Timeline()}
        self.near: dict[Slice, None] = {}
        """Those that are open or about to be."""
        self.near_part = 0.0
        self.wall_ns = self.lag_ns = 0
        """The wall clock's time, and how far that is behind the link's."""
        self._coming: list[Slice] = []  # Those that are not over, by their starts.
        self._tight: set[Slice] = set()  # Those near ones that have had tight orders.
        self._first_end = 0
        self._since = self._until = 0  # Between these times, none comes near or ends.

    def set(self, slices: list[Slice]) -> None:
        slices, old = sorted(slices, key=_STARTS), self.all
        self.all = new = dict(zip(slices, map(_SIZE, slices), strict=True))
        for sign, changed in (-1, old.items() - new.items()), (1, new.items() - old.items()):
            for each, size in changed:
                for timeline, amount in zip(self.timelines.values(), size, strict=True):
                    timeline.add(Claim(each.flow, amount, each.ends, each.starts), sign)
        self._sort_out()

    def set_clock(self, wall_ns: int, now: int) -> None:
        """Only a start, an end or a jump costs a search."""
        self.wall_ns, self.lag_ns = wall_ns, now - wall_ns
        self.timelines["part"].lag_ns = self.timelines["qubits"].lag_ns = self.lag_ns
        if not self._since <= wall_ns < self._until:
            self._sort_out()

    def _sort_out(self) -> None:
        wall = self.wall_ns
        self._coming = coming = [each for each in self.all if wall < each.ends]
        near = coming[: bisect(coming, wall + _AHEAD_NS, key=_STARTS)]
        self.near, self.near_part = dict.fromkeys(near), sum([each.part for each in near])
        self._tight = {each for each in near if each.tightest_ns < _AHEAD_NS}
        self._first_end = min([each.ends for each in near or coming[:1]], default=NEVER)
        next_near = coming[len(near)].starts - _AHEAD_NS if len(near) < len(coming) else NEVER
        self._since, self._until = wall, min(self._first_end, next_near)

    def claim(self, of: Resource, window: Slice) -> Claim:
        """On the link's clock."""
        lag_ns = self.lag_ns
        return Claim(window.flow, getattr(window, of), window.ends + lag_ns, window.starts + lag_ns)

    def without(self, of: Resource, window: Slice | None) -> list[Claim]:
        """The claims that take this window out of the `timelines`."""
        if window is None or window not in self.all:
            return []
        claim = self.claim(of, window)
        return [claim._replace(amount=-claim.amount)]

    def any_before(self, until: int) -> bool:
        """Whether a window is near, or starts before that time on the link's clock."""
        first = self._coming[0].starts if self._coming else NEVER
        return bool(self.near) or first < until - self.lag_ns

    def any_near_but(self, own: Slice | None) -> bool:
        return len(self.near) > (own in self.near)

    def end_of(self, window: Slice) -> int:
        """On the link's clock."""
        return window.ends + self.lag_ns

    def ends_in_ns(self) -> list[int]:
        """How soon the first open window ends, or else the next, if there is any."""
        return [self._first_end - self.wall_ns] if self._coming else []

    def tightest_ns(self) -> int:
        """The shortest deadline that the open windows' next orders may have."""
        recent = [each.tightest_ns for each in self._tight if self.wall_ns < each.tight_until]
        return min(recent, default=_AHEAD_NS)

    def note(self, window: Slice, deadline_ns: int) -> None:
        if deadline_ns <= window.tightest_ns or self.wall_ns >= window.tight_until:
            window.tightest_ns = min(deadline_ns, _AHEAD_NS)
            window.tight_until = self.wall_ns + _REMEMBERED_NS
            if deadline_ns < _AHEAD_NS:
                self._tight.add(window)
