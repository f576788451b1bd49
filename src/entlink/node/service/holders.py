"""What a node sees of its orders' clients: whether each is there, may be back, or has let go."""

from msgspec import Struct

from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.model.limits import RECONNECT_GRACE_NS, VERDICT_GRACE_NS
from entlink.model.orders import Reason
from entlink.model.time import MS
from entlink.node.clients import Clients
from entlink.node.service.readers import Readers
from entlink.node.service.status import status
from entlink.wire.client_messages import Status
from entlink.wire.records import REQUESTER, Notes

MAX_STEP_NS = 150 * MS
"""At most so much of the time between two questions counts, as the node may have been paused."""


class _Absence(Struct):
    holder: str
    left_at: int
    asked_at: int
    length_ns: int = 0


class Holders:
    def __init__(self, end: End, readers: Readers, clients: Clients) -> None:
        self._end = end
        self._readers = readers
        self._clients = clients
        self._absences: dict[LinkOrder, _Absence] = {}

    def status(self, order: LinkOrder, now: int, ref: int | None = None) -> Status:
        """The order's status, with what a client needs to know before it takes the order over."""
        found = status(self._end, order, now, ref=ref)
        found.attended = order in self._readers
        if order.side == REQUESTER:
            found.lifeline, found.released = order.record.holder.lifeline, order.is_released
            if found.state == "running" and not found.released:
                found.attended |= self._clients.find(order.app, order.holder) is not None
                found.awaited = not found.attended and self._may_be_back(order, now)
        if found.attended:
            self._absences.pop(order, None)
        return found

    def decline(self, order: LinkOrder, client: str) -> None:
        """A receiving client has let go. Others that have hung up since will say so again."""
        last, find = order.seat.client, self._clients.find
        order.declined_by = {c for c in order.declined_by if c == last or find(order.app, c)}
        order.declined_by.add(client)

    def welcome_back(self, order: LinkOrder, client: str) -> None:
        order.declined_by.discard(client)

    def release(self, order: LinkOrder, now: int) -> None:
        """The order's holder has let go."""
        if order.holder and order.name in self._end.book.open and not order.record.verdict:
            order.note_left(now)
            self._end.replica.note(order, Notes(released=order.record.revision))

    def cancel_for_removed_applications(self, now: int) -> None:
        """No client can come back for such orders, which would keep their part of the link."""
        for order in list(self._end.book.open.values()):
            if not order.record.ended and self._end.book.owners.is_removed(order):
                self._end.cancel(order, Reason.CANCELLED, now)

    def keep_house(self) -> None:
        for order in list(self._absences):
            if order.name not in self._end.book.open:
                del self._absences[order]

    def _may_be_back(self, order: LinkOrder, now: int) -> bool:
        """A holder that was not seen to hang up gets longer, as it has yet to find this node."""
        absence, holder = self._absences.get(order), order.record.holder.client
        if absence is None or (absence.holder, absence.left_at) != (holder, order.left_at):
            absence = self._absences[order] = _Absence(holder, order.left_at, now)
        absence.length_ns += min(now - absence.asked_at, MAX_STEP_NS)
        absence.asked_at = now
        return absence.length_ns < (RECONNECT_GRACE_NS if order.holder_left else VERDICT_GRACE_NS)
