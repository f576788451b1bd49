"""A schedule of injected faults, and which of them are in force at a given time."""

import math
from collections.abc import Container, Iterable

from msgspec import Struct

from entlink.model.names import link_name
from entlink.model.time import MS, NEVER, SECOND

UNREACHABLE = "unreachable"
"""Nothing at all gets to the address that is its target. A `cut_host` is made of these."""
NETWORK_ACTIONS = frozenset({"cut", "loss", "duplicate", "reorder", "delay", UNREACHABLE})
HARDWARE_ACTIONS = frozenset({"dark", "dim", "noisy", "disk_slow"})
"""What a process does to its own link or disk."""
EVERYTHING = "*"


class Fault(Struct, frozen=True):
    """A row of faults.csv.

    The target is a node, a link `a:b` in either order, or `*`. A network action can also name one
    direction: `a>b`, `a>*` (all that `a` sends) or `*>a` (all that is sent to it).
    """

    at_s: float
    action: str
    target: str
    for_s: float
    value: float = 0

    @property
    def until_s(self) -> float:
        return self.at_s + self.for_s

    def covers_link(self, link: str) -> bool:
        a, colon, b = self.target.partition(":")
        return link_name(a, b) == link if colon else self.target == EVERYTHING

    def may_touch(self, nodes: Container[str]) -> bool:
        """Whether it can act on these nodes, or on a link between two of them."""
        names = self.target.replace(">", ":").split(":")
        return self.action == UNREACHABLE or all(n == EVERYTHING or n in nodes for n in names)


class Timeline:
    """The faults in force as time goes by. Times passed to it must not go back."""

    def __init__(self, faults: Iterable[Fault], start_ns: int) -> None:
        spans = [
            (start_ns + round(f.at_s * SECOND), start_ns + round(f.until_s * SECOND), f)
            for f in faults
        ]
        self._coming = sorted(spans, key=lambda span: span[0])[::-1]
        self._open: list[tuple[int, int, Fault]] = []
        self._active: tuple[Fault, ...] = ()
        self.changes_at = self._coming[-1][0] if spans else NEVER
        """When `active` next has a different answer."""

    def active(self, now: int) -> tuple[Fault, ...]:
        if now >= self.changes_at:
            while self._coming and self._coming[-1][0] <= now:
                self._open.append(self._coming.pop())
            self._open = [span for span in self._open if span[1] > now]
            self._active = tuple(fault for _, _, fault in self._open)
            next_start = self._coming[-1][0] if self._coming else NEVER
            self.changes_at = min([next_start, *(end for _, end, _ in self._open)])
        return self._active

    def is_dark(self, link: str, now: int) -> bool:
        return bool(self._values("dark", link, now))

    def rate_factor(self, link: str, now: int) -> float:
        """An attempt's true chance, as a multiple of the calibration's. Darkness is apart."""
        return math.prod(self._values("dim", link, now))

    def fidelity_loss(self, link: str, now: int) -> float:
        """How far a new pair's true fidelity is below the calibration's. It stops at 1/4."""
        return sum(self._values("noisy", link, now))

    def skew_ns(self, node: str, now: int) -> int:
        """How far off the node's wall clock is."""
        return self._total_ns("skew", node, now)

    def slow_sync_ns(self, node: str, now: int) -> int:
        """How much longer each of the node's syncs takes."""
        return self._total_ns("disk_slow", node, now)

    def _values(self, action: str, link: str, now: int) -> list[float]:
        return [f.value for f in self.active(now) if f.action == action and f.covers_link(link)]

    def _total_ns(self, action: str, node: str, now: int) -> int:
        return sum(
            round(f.value * MS)
            for f in self.active(now)
            if f.action == action and f.target in (node, EVERYTHING)
        )
