"""What the clients of one link do about their ticket books, and what they hear of any in doubt."""

from collections import deque

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.link.order import LinkOrder
from entlink.link.tickets import restoring
from entlink.link.tickets.shelf import first_pair
from entlink.model.limits import MAX_PARKED, SILENT_HOLDER_NS, VERDICT_GRACE_NS
from entlink.model.names import MADE_UP, app_of, flow_of, origin_of
from entlink.model.orders import REASONS_OF_ABSENCE, Reason
from entlink.model.tickets import TICKET_PAIRS, lane_prefix
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import CloseBooks, Restore
from entlink.wire.records import (
    RECEIVER,
    STAMP_BITS,
    Accepted,
    BooksClosed,
    Doubt,
    RecordedVerdict,
    TicketBook,
)

_NOTICES_AT_ONCE = 8
"""A client reads so many in about a millisecond, so its orders do not wait behind them."""


class DoubtedTickets:
    def __init__(self, end: End, clients: Clients) -> None:
        self._end = end
        self._shelf = end.book.shelf
        self._clients = clients
        self._retiring: dict[ClientConnection, dict[str, int]] = {}  # each `ref`, by its lane
        self._unnoted: dict[ClientConnection, list[TicketBook]] = {}  # whose notices it has
        self._untold: dict[ClientConnection, deque[TicketBook]] = {}  # those to follow

    def status(self, connection: ClientConnection, name: str) -> client.Status | None:
        """Only the ticket's two applications and an operator are told of its doubt."""
        if (doubt := self._end.tickets.doubt_of(name)) is None:
            return None
        if not (self._is_party(connection, doubt) or self._clients.is_operator(connection)):
            return None
        found = client.Status(name, "unconfirmed", None, Reason.IN_DOUBT)
        is_incoming, acceptance = origin_of(name) == self._end.config.peer, connection.acceptance
        if is_incoming and acceptance and not acceptance.doubts:
            found.reason = None  # A receiver that knows nothing of tickets may reject that reason.
        found.peer, found.receiver, found.doubted = self._end.config.peer, doubt.book.receiver, True
        return found

    def restore(self, connection: ClientConnection, said: client.Verdict, now: int) -> bool:
        """Returns whether the verdict is to wait for its order."""
        end, name, terms = self._end, said.order, said.terms
        doubt = end.tickets.doubt_of(name)
        if not (doubt and terms and self._is_party(connection, doubt)):
            return False
        is_holder = name.startswith(_lanes_of(connection, said.client))
        if terms.objection or not (is_holder and doubt.book.fits(terms)):
            return False
        verdict = RecordedVerdict("fulfilled")
        if said.outcome == "failed":
            is_true = said.reason and said.reason not in REASONS_OF_ABSENCE
            reason = said.reason if is_true else Reason.HISTORY_LOST
            verdict = RecordedVerdict("failed", reason, may_be_refused=said.submitted is not None)
        wish = Restore(name, terms, said.placed, verdict)
        if end.replica.is_alone:  # Its stamp is later than any that the absent peer has.
            stamp = max(end.book.last_stamp + 1, doubt.epoch << STAMP_BITS)
            restoring.restore(end, wish, doubt.book, stamp, now)
        else:
            end.tickets.restoring.add(name)
            end.role.tell(wish, now)
        return True

    def restored(self, order: LinkOrder) -> None:
        """A book of format 6 does not say which application its receiver was."""
        app = self._clients.config.applications.get(order.app)
        if order.side == RECEIVER and app and order.record.receiver_bases is None:
            self._end.replica.publish(Accepted(order.name, (), receiver_id=app.id), Pace.LATER)

    def retire(self, connection: ClientConnection, request: client.Retire, now: int) -> None:
        waiting = self._retiring.setdefault(connection, {})
        lane = f"{connection.flow}/{lane_prefix(connection.client, request.peer, request.lane)}"
        if len(waiting) >= MAX_PARKED or lane in waiting:
            connection.send(client.Error("busy", "earlier lanes are still retiring", request.ref))
        else:
            waiting[lane] = request.ref
            self._close(CloseBooks(lane, clears=True), now)

    def closed(self, closing: BooksClosed) -> None:
        """This is safe. What an end clears alone closes no book, so its client waits for both."""
        if closing.clears and closing.through:
            flow, _, id = closing.lanes.rpartition("/")
            holder = self._clients.find(app_of(flow), id.partition(MADE_UP)[0])
            if holder and (ref := self._retiring.get(holder, {}).pop(closing.lanes, -1)) >= 0:
                holder.send(client.Ok(ref))

    def hung_up(self, connection: ClientConnection, now: int) -> bool:
        """A client begins new lanes with each connection. Returns whether it had open books."""
        self._retiring.pop(connection, None)
        self._unnoted.pop(connection, None)
        self._untold.pop(connection, None)
        if has_books := bool(self._shelf.closed_by(BooksClosed(lanes := _lanes_of(connection)))):
            self._close(CloseBooks(lanes), now)
        return has_books

    def ask_again(self, now: int) -> None:
        """The lead has ignored what it was asked between epochs."""
        self._end.tickets.restoring.clear()
        for lane in [lane for waiting in self._retiring.values() for lane in waiting]:
            self._close(CloseBooks(lane, clears=True), now)
        self.tell_receivers()

    def tell_receivers(self) -> None:
        """One client of the receiver has each notice, until it has noted that or is gone."""
        end, self._untold = self._end, {}
        told = {b.key for each, books in self._unnoted.items() if not each.closed for b in books}
        willing: dict[str, list[ClientConnection]] = {}
        for each in self._clients.connections.values() if self._shelf.doubts else ():
            if each.acceptance and each.acceptance.doubts and not each.closed:
                willing.setdefault(each.app, []).append(each)
        for doubt in self._shelf.all_doubts() if end.replica.caught_up else ():
            book = doubt.book
            if doubt.is_noted or book.key in told or origin_of(book.lane) != end.config.peer:
                continue
            name = f"{book.lane}.{book.first}"
            accepting = (each for each in willing.get(book.receiver, ()) if each.accepts(name))
            if end.tickets.has_its_receiver(book) and (connection := next(accepting, None)):
                self._untold.setdefault(connection, deque()).append(book)
        for connection in self._untold:
            self._tell_more(connection)

    def noted(self, connection: ClientConnection, noted: client.Noted) -> None:
        end = self._end
        doubt = self._shelf.doubt_from(noted.prefix.removeprefix(end.link), noted.seq)
        is_new = doubt and not doubt.is_noted and origin_of(doubt.book.lane) == noted.peer
        if doubt and is_new and self._is_party(connection, doubt):
            end.tickets.amend(replace(doubt, is_noted=True))
        self._tell_more(connection)

    def _tell_more(self, connection: ClientConnection) -> None:
        end, untold = self._end, self._untold.get(connection)
        unnoted = [b for b in self._unnoted.pop(connection, ()) if self._to_be_noted(b)]
        while untold and len(unnoted) < _NOTICES_AT_ONCE:
            if doubt := self._to_be_noted(book := untold.popleft()):
                tickets, pairs = doubt.numbers, first_pair(book, end.link)
                lane = end.config.peer, book.lane
                connection.send(client.Doubt(*lane, tickets, *pairs, book.first, TICKET_PAIRS))
                unnoted.append(book)
        if unnoted:
            self._unnoted[connection] = unnoted

    def _to_be_noted(self, book: TicketBook) -> Doubt | None:
        doubt = self._shelf.doubt_from(*first_pair(book))
        return None if doubt is None or doubt.is_noted else doubt

    def keep_house(self, listening_since: int, now: int) -> None:
        """A holder is waited for as after a sealed order."""
        self.tell_receivers()
        end, waited_ns = self._end, now - listening_since
        for doubt in self._shelf.all_doubts() if waited_ns >= VERDICT_GRACE_NS else ():
            flow, _, id = doubt.book.lane.rpartition("/")
            is_owed = origin_of(flow) == end.config.peer and not doubt.is_noted
            if is_owed and end.book.owners.has_lost(doubt.book.receiver, doubt.book.receiver_id):
                end.tickets.amend(replace(doubt, is_noted=True))  # Nobody is left to tell.
            if doubt.is_given_up or doubt.is_cleared:
                continue
            if origin_of(flow) == end.config.peer:
                is_lost = end.replica.is_alone and waited_ns >= SILENT_HOLDER_NS
            elif (lives := end.host.is_alive(doubt.book.lifeline)) is False:
                is_lost = True
            else:
                is_paused = lives and not self._clients.find(app_of(flow), id.partition(MADE_UP)[0])
                is_lost = waited_ns >= SILENT_HOLDER_NS and not is_paused
            if is_lost:
                end.tickets.amend(replace(doubt, is_given_up=True))

    def _close(self, wish: CloseBooks, now: int) -> None:
        end = self._end
        if not end.replica.is_alone:
            end.role.tell(wish, now)
        elif wish.clears and end.replica.state is SERVING:  # Only a merge can close its books.
            end.replica.publish(BooksClosed(wish.lanes, through=0, clears=True), Pace.LATER)

    def _is_party(self, connection: ClientConnection, doubt: Doubt) -> bool:
        book, app = doubt.book, self._clients.config.applications.get(connection.app)
        if origin_of(book.lane) == self._end.config.peer:
            return book.receiver == connection.app and self._end.tickets.has_its_receiver(book)
        return flow_of(book.lane) == connection.flow and bool(app and app.owns(book.app_id))


def _lanes_of(connection: ClientConnection, client_id: str | None = None) -> str:
    """What the names of all this client's tickets begin with."""
    return f"{connection.flow}/{client_id or connection.client}{MADE_UP}"
