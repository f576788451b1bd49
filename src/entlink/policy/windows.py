"""The windows on a link's calendar, and the time that other orders leave for theirs.

A window's orders are not known in advance, so it gets no turns. Instead every other order's chance
assumes that they will go first, and take the window's part of its time. Short orders are excused
while they would be over in time anyway, so a window that is not used costs them next to nothing.
"""

from bisect import bisect
from collections.abc import Callable
from dataclasses import dataclass, field
from operator import attrgetter
from typing import TYPE_CHECKING, Literal, NamedTuple

from entlink.model.allowance import Meter
from entlink.model.time import NEVER, SECOND

if TYPE_CHECKING:
    from entlink.policy.shares import Flow

_AHEAD_NS = SECOND
"""Short orders allow for a window so long before its start, and for deadlines of this length."""
_REMEMBERED_NS = 900 * SECOND
_STARTS = attrgetter("starts")


class Claim(NamedTuple):
    flow: str
    amount: float
    """A part of the link's time, or a number of its qubits."""
    ends: int
    starts: int = -NEVER


@dataclass(slots=True, eq=False)
class Slice:
    """What one window has of the link. Its times are on the wall clock."""

    flow: str
    starts: int
    ends: int
    part: float
    qubits: float
    meter: Meter = field(default_factory=Meter)
    account: "Flow | None" = None
    """Its orders count as a flow of their own, which is always within its share."""
    tightest_ns: int = _AHEAD_NS
    tight_until: int = 0
    """It has had an order with a deadline of `tightest_ns`, and expects more until then."""
    spent: dict[int, float] = field(default_factory=dict)
    """By their ends, the parts that a limited flow's long orders have used ahead of time."""

    def keep_claim(self, time_ns: float, ends: int, now: int) -> None:
        """Ends are rounded down by up to an eighth of the time left, so that few are kept."""
        coarse = max((ends - now).bit_length() - 4, 0)
        self.spent, at = {k: v for k, v in self.spent.items() if k > now}, ends >> coarse << coarse
        self.spent[at] = self.spent.get(at, 0) + time_ns / (ends - now)


class Slices:
    def __init__(self) -> None:
        self.all: list[Slice] = []
        self.wall_ns: Callable[[], int] = int
        self._coming: list[Slice] = []  # by their starts
        self._near: list[Slice] = []
        self._since = self._until = 0  # Between these times, those two lists hold.
        self._lag = 0, 0

    def set(self, slices: list[Slice]) -> None:
        self.all, self._coming, self._near, self._until = slices, [], [], -NEVER

    def lag_ns(self, now: int) -> int:
        """How far the wall clock is behind the link's. One judgement uses one value."""
        if self._lag[0] != now:
            self._lag = now, now - self.wall_ns()
        return self._lag[1]

    def claims(
        self, of: Literal["part", "qubits"], now: int, until: int, but: Slice | None = None
    ) -> list[Claim]:
        """Those of the windows between these two times on the link's clock."""
        if not self.all:
            return []
        self.near()
        lag_ns = self.lag_ns(now)
        some = self._coming[: bisect(self._coming, until - lag_ns, key=_STARTS)]
        return [
            Claim(each.flow, getattr(each, of), each.ends + lag_ns, each.starts + lag_ns)
            for each in some
            if each is not but
        ]

    def near(self) -> list[Slice]:
        """Those that are open or about to be. Only a start, an end or a jump costs a search."""
        if self.all and not self._since <= (wall := self.wall_ns()) < self._until:
            self._coming = sorted([each for each in self.all if wall < each.ends], key=_STARTS)
            self._near = self._coming[: bisect(self._coming, wall + _AHEAD_NS, key=_STARTS)]
            times = [each.ends for each in self._near]
            times += [each.starts - _AHEAD_NS for each in self._coming[len(self._near) :][:1]]
            self._since, self._until = wall, min(times, default=NEVER)
        return self._near

    def ends_in_ns(self) -> list[int]:
        """How soon the open windows end, or else the next."""
        return [each.ends - self.wall_ns() for each in self.near() or self._coming[:1]]

    def tightest_ns(self) -> int:
        """The shortest deadline that the open windows' next orders may have."""
        wall = self.wall_ns()
        return min([s.tightest_ns if wall < s.tight_until else _AHEAD_NS for s in self.near()])

    def note(self, window: Slice, deadline_ns: int) -> None:
        if deadline_ns <= window.tightest_ns or self.wall_ns() >= window.tight_until:
            window.tightest_ns = min(deadline_ns, _AHEAD_NS)
            window.tight_until = self.wall_ns() + _REMEMBERED_NS
