"""What the planner remembers of each admitted order."""

from dataclasses import dataclass

from entlink.model.time import NEVER
from entlink.planner.interface import Job

_LAG_SIGMAS = 4


@dataclass(slots=True, eq=False)
class Entry:
    """An order's place in the queue. The link serves entries from the front."""

    job: Job
    life_ns: int
    """How long a pair stays good enough for it, less the way to its applications."""
    stored: bool
    first_remaining: int = 0
    """How many pairs it lacked when this planner took it on."""
    linger_ns: int = 0
    """How long its one-by-one pairs may wait for each other, to share a commit."""
    reserve_ns: float = 0.0
    """Link time that it will yield to more urgent orders. Its stated chance allows for that."""
    allowance: float = 0.0
    """Risk that others may add by going ahead of it. Its stated chance allows for that too."""
    turn_until: int = NEVER
    """A measured order goes before stored ones until it has only this many pairs left."""
    accounted: int = 0
    """How many pairs a measured order lacked when its pace was last checked."""
    moved_at: int = 0
    """When a measured order last got a pair, or had no room for one."""
    last_remaining: int = 0
    """How many pairs it lacked then; 0 if it had no room."""
    starved: bool = False
    """Whether that is so long ago that its next pair goes before all else."""
    awaited: bool = False
    """Whether another order's answer has been put off until this one leaves."""
    churns: bool = False
    """Whether halves are likely to expire before its set is complete."""
    surprise: float = 1.0
    """How many times likelier a late hand-over is for it than the link's times suggest."""
    margin: float = 1.0
    """How many slow hand-overs' worth of life a half must have left to be committed to it."""
    longest_cutoff_ns: int = 0
    """The oldest halves that a warm memory should keep for it; 0 if it wants an empty one."""

    @property
    def is_set(self) -> bool:
        """Whether it needs several pairs at once."""
        terms = self.job.terms
        return terms.together and terms.pairs > 1

    def usable_ns(self, slow_handover_ns: int) -> int:
        """A lag may be in taking pairs, unless they would not outlive it. A set cannot spare it."""
        margin_ns = int(self.margin * slow_handover_ns)
        if lag_ns := self.job.lag_ns:
            lag_ns += _LAG_SIGMAS * self.job.lag_spread_ns
            if lag_ns < self.life_ns and not self.is_set:
                margin_ns = max(margin_ns, slow_handover_ns // 2 + lag_ns)
        return usable_life_ns(self.life_ns, margin_ns)

    @property
    def stalled(self) -> bool:
        """Whether its readers have no room, so that the link passes it by."""
        return self.job.ready and self.job.credit <= 0


def usable_life_ns(life_ns: int, margin_ns: int) -> int:
    """When hand-overs are so slow that no half is safe, a fresh one is still the best hope."""
    return max(life_ns - margin_ns, life_ns // 3)
