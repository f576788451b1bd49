"""Keeps orders to the turns that a full node names, so that a flood costs the node nothing."""

from dataclasses import dataclass

from entlink.model.orders import Quote
from entlink.model.recent import Recent
from entlink.model.refusals import too_busy
from entlink.model.time import MS
from entlink.wire import client_messages as wire

_LONGEST_MS = 16_000
_REMEMBERED = 256


@dataclass(slots=True)
class _Standing:
    until: int
    withheld: int


class Holdback(dict[str, _Standing]):
    """The keys are the peers for which the node has named a turn."""

    def __init__(self) -> None:
        self.refused = Recent[str, tuple[wire.Order, Quote]](_REMEMBERED)
        """By name, the latest orders that it has refused. The node knows only their number."""

    def note(self, peer: str, stands_ms: float, now: int) -> None:
        withheld = self[peer].withheld if peer in self else 0
        self[peer] = _Standing(now + int(min(stands_ms, _LONGEST_MS) * MS), withheld)

    def lift(self, peer: str) -> None:
        if peer in self:
            self[peer].until = 0

    def objection(self, request: wire.Order, may_repeat: bool) -> Quote | None:
        """Refuse the request, or else have it tell the node how many were refused before it.

        Only the node can answer for an order that it may have admitted already.
        """
        standing = self[request.peer]
        if request.now < standing.until and not may_repeat:
            # A call that waits counts only once. A flood of legs must show as demand.
            standing.withheld += request.called is None or request.terms.round is not None
            return too_busy(standing.until - request.now)
        del self[request.peer]
        request.withheld = min(standing.withheld, wire.MAX_WITHHELD)
        return None
