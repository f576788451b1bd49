"""When a standing order's sets are gathered and bound. Times are on the link's clock."""

from typing import NamedTuple

from msgspec import Struct

from entlink.model.time import NEVER


class Turn(NamedTuple):
    """One period's claim on the link. It goes before all other orders until it has its set."""

    period: int
    wakes: int
    """Gathering starts,"""
    opens: int
    """the period starts, and a set may be bound,"""
    closes: int
    """and none may be any more."""
    due: int
    """Its set is handed over before this, or is lost."""


class Cadence(Struct, frozen=True, array_like=True, omit_defaults=True):
    starts: int
    """When period 0 does."""
    period_ns: int
    periods: int
    first: int
    """No earlier period is served."""
    lead_ns: int
    """Gathering starts this long before a period."""
    window_ns: int
    """The whole period, unless that would leave no reserve."""
    grace_ns: int
    """A set may be on its way for this long after its period."""
    is_lone_set: bool = False
    """Whether the one turn is that of a set with a named start, and not of a standing order."""

    @property
    def ends(self) -> int:
        return self.starts + self.periods * self.period_ns

    def turn(self, unserved: int, now: int) -> Turn:
        """The first that has not closed, from the period `unserved` on."""
        current = (now - self.starts - self.window_ns) // self.period_ns + 1
        period = max(unserved, current, self.first)
        if period >= self.periods:
            return Turn(self.periods, NEVER, NEVER, NEVER, NEVER)
        opens = self.starts + period * self.period_ns
        due = opens + self.period_ns + self.grace_ns
        return Turn(period, opens - self.lead_ns, opens, opens + self.window_ns, due)
