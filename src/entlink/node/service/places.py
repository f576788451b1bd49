"""Keeps a receiver's place for the try of a call that waits, while the lead judges that try."""

from collections.abc import Callable

from entlink.link.end import End
from entlink.link.role import Handler
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.orders import Quote, Reason
from entlink.model.refusals import kept_waiting, refusal
from entlink.node.connection import ClientConnection
from entlink.wire.channel import Pace
from entlink.wire.client_messages import Accept
from entlink.wire.peer_messages import FreePlace, Place, WantPlace
from entlink.wire.records import Ticket

_KEPT = "?"
"""It follows the name of a kept place, as an earlier order may have the same name."""


class KeptPlaces:
    def __init__(self, end: End, find: Callable[[Ticket, int], ClientConnection | Reason]) -> None:
        self._end = end
        self._find = find
        self.kept: dict[str, tuple[ClientConnection, Accept | None]] = {}

    def handlers(self) -> dict[type, Handler]:
        return {WantPlace: self._on_wish, FreePlace: lambda said, now: self.free(said.name, now)}

    def keep(self, ticket: Ticket, now: int) -> Reason | None:
        """Returns why there is no place."""
        if not self._still_kept(ticket.name):
            self.free(ticket.name, now)
            if isinstance(receiver := self._find(ticket, now), Reason):
                return receiver
            self.kept[ticket.name] = receiver, receiver.acceptance
            receiver.incoming.add(ticket.name + _KEPT)
        self._end.alarms[self.free, ticket.name] = now + 2 * ANSWER_PATIENCE_NS
        return None

    def receiver_of(self, ticket: Ticket, now: int) -> ClientConnection | None:
        """The one that has kept its place, or else any that has one now."""
        return None if self.keep(ticket, now) else self.kept[ticket.name][0]

    def free(self, name: str, _: int) -> None:
        if kept := self.kept.pop(name, None):
            kept[0].incoming.discard(name + _KEPT)
            self._end.alarms.pop((self.free, name), None)

    def _still_kept(self, name: str) -> bool:
        """A receiver that has left, or has set other limits, is asked anew."""
        kept = self.kept.get(name)
        return kept is not None and kept[0].acceptance is kept[1] and kept[0].accepts(name)

    def _on_wish(self, wish: WantPlace, now: int) -> None:
        end, ticket = self._end, wish.ticket
        self.free(ticket.name, now)  # An earlier try may have had other terms.
        why: Quote | None
        if end.host.draining:
            why = refusal(Reason.DRAINING)
        elif end.host.line.is_jammed(now):
            why = kept_waiting(ticket.terms)
        else:
            why = refusal(reason) if (reason := self.keep(ticket, now)) else None
        end.peer.send(Place(ticket.name, ticket.waited_us, why), Pace.TWICE)
