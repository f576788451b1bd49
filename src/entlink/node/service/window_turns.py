"""On a full CPU, a window's orders keep the window's part of their link's turns."""

from itertools import islice

from msgspec.structs import replace

from entlink.link.end import End
from entlink.model.names import flow_of
from entlink.model.time import MS, SECOND
from entlink.wire.records import Ticket

_RIVAL_FOR_NS = 3 * SECOND
_SAMPLED = 16
"""Each of a window's orders looks at so many of the link's newest, to learn who else is there."""
_LARGEST_PART = 0.75


class WindowTurns:
    def __init__(self, end: End) -> None:
        self._end = end
        self._rivals: dict[str, tuple[float, int]] = {}  # each one's weight, and until when

    def weighted(self, ticket: Ticket, now: int) -> Ticket:
        """Its open window adds a weight that is to the other flows' as its part is to the rest."""
        end, own, link = self._end, flow_of(ticket.name), self._end.config.calibration
        window = end.book.windows.get(f"{own}/{ticket.window}")
        if not window or window.ended or window.app_id != ticket.app_id:
            return ticket
        if not window.holds_from_ms <= end.host.wall_ns() // MS < window.end_ms:
            return ticket
        self._rivals = rivals = {flow: seen for flow, seen in self._rivals.items() if now < seen[1]}
        for order in islice(reversed(end.book.open.values()), _SAMPLED):
            rivals[order.flow] = order.record.ticket.weight, now + _RIVAL_FOR_NS
        part = min(window.pairs_per_s / (link.emitters * link.emitter_rate), _LARGEST_PART)
        others = sum([weight for flow, (weight, _) in rivals.items() if flow != own])
        return replace(ticket, weight=ticket.weight + others * part / (1 - part))
