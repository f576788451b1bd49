"""Tells a host's parts of a new version of the network file, without holding up their orders.

A reload costs a node about 6 ms. If all of a host's parts spent that at once, they would take the
machine for overloaded.
"""

from collections.abc import Collection

from entlink.model.names import ends_of
from entlink.model.time import MS, NEVER
from entlink.runtime.config.network import Network
from entlink.runtime.config.processors import processor_of

_GAP_ON_ONE_CPU_NS = 50 * MS
_ALL_WITHIN_NS, _OF_A_MOVE_WITHIN_NS = 500 * MS, 80 * MS
"""The parts that have moved take about as long to start."""
_CHANGED_BY_MOVES = (
    *("nodes", "stations", "processors", "recorders"),
    *("incarnations", "arrivals", "revision"),
)


def concerned_parts(old: Network, new: Network) -> set[str]:
    """A move concerns only the parts that talk to a moved one. Any other edit concerns all."""
    before, parts = old.parts, new.parts
    moved = {part for part in parts if old.incarnation(part) != new.incarnation(part)}
    others = (field for field in Network.__struct_fields__ if field not in _CHANGED_BY_MOVES)
    is_edited = any(getattr(old, field) != getattr(new, field) for field in others) or any(
        before.get(part) != parts.get(part) for part in (before.keys() | parts) - moved
    )
    has_skipped = new.revision.number > old.revision.number + 1  # A part may have read that one.
    if is_edited or has_skipped:
        return set(parts)
    groups = [{*ends_of(link)} for link in new.removed_links]
    groups += [{*ends_of(name), at.station, *at.devices.values()} for name, at in new.links.items()]
    groups += [{node, processor_of(new, node) or node} for node in new.nodes]
    groups += [
        {part, recorder} for part in (*new.nodes, *new.recorders) for recorder in new.recorders
    ]
    return moved.union(*(group for group in groups if group & moved))


class News:
    def __init__(self, cpus: float) -> None:
        self.due_at = NEVER
        self._longest_gap_ns = self._gap_ns = int(_GAP_ON_ONE_CPU_NS / cpus)
        self._untold: list[str] = []

    def add(self, parts: Collection[str], now: int, *, is_move: bool) -> None:
        self._untold = list(dict.fromkeys([*self._untold, *parts]))
        if self._untold:
            within_ns = _OF_A_MOVE_WITHIN_NS if is_move else _ALL_WITHIN_NS
            self._gap_ns = min(self._longest_gap_ns, within_ns // len(self._untold))
            self.due_at = now

    def take_due(self, now: int) -> list[str]:
        """The parts whose turn to reload has come."""
        due = []
        while self.due_at <= now:
            due.append(self._untold.pop(0))
            self.due_at = self.due_at + self._gap_ns if self._untold else NEVER
        return due
