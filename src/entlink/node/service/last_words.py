"""What one link still owes the clients of its ended orders, once their retention time is up.

Time alone does not end that: a client that is known to live is waited for until it has run.
"""

from msgspec import msgpack

from entlink.link import stages
from entlink.link.end import End
from entlink.link.history.entries import Spooled, Untold
from entlink.link.history.untold import Client, UntoldOrders, has_losses, names_all_from
from entlink.link.order import LinkOrder
from entlink.model.limits import WINDOW
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.service import statements
from entlink.node.service.handover import lost_pairs
from entlink.node.service.losses import void_through
from entlink.node.service.pulses import Check, Pulses
from entlink.node.service.readers import Readers
from entlink.node.service.status import described
from entlink.wire import client_messages as client
from entlink.wire.records import RECEIVER, Notes, Record

ASK_AFTER_ORDERS, ASK_AFTER_ROUNDS = 64, 16
"""A client is asked to show that it has read its outcomes after so many orders or rounds."""
_ORDERS_OF_ALL_CLIENTS, _FEWEST_ORDERS = 1024, 4
"""A node with many clients asks sooner, as each checkpoint must write all those orders."""


class OwedReports:
    def __init__(self, end: End, readers: Readers, clients: Clients) -> None:
        self._end = end
        self._readers = readers
        self._clients = clients
        self._pulses = Pulses()
        self._asked: dict[tuple[UntoldOrders, Client], tuple[Check, list[int]]] = {}
        self._rounds = 0
        self._offered: set[tuple[Client, int]] = set()
        """The unread orders, by opening stamp, of which each client is known to have heard."""

    def keep_house(self, now: int) -> None:
        """Call once this end has caught up, so that its clients have had their answers."""
        book = self._end.book
        self._pulses.begin_round()
        self._review_offered()
        for order in list(book.open.values()):
            notes = order.record.notes
            is_due = notes.expired and not notes.waived >> order.side & 1
            if is_due and self._has_had_its_chance(order, now):
                self._waive(order, now)
        self._rounds += 1
        asked, self._asked = self._asked, {}
        for untold in book.untold, book.untold_copies:
            for who in list(untold.by_client) if untold.by_client else ():
                self._review_untold(untold, who, asked.get((untold, who)), now)

    def recall(self, connection: ClientConnection, request: client.Resume) -> bool:
        """Answer for an order that the archive has dropped. Returns whether there is one."""
        if (order := self._find((connection.app, connection.client), request)) is None:
            return False
        end, record = self._end, order.record
        is_over = record.ended and (record.verdict or record.failure)
        if not (is_over and (order.side == RECEIVER or has_losses(record))):
            return False
        start = max(request.through, request.send_from, order.cursor.through)
        is_named = names_all_from(record, start)
        found = self.outcome(connection, order, request.claim, has_gap=not is_named)
        found.opened = request.opened or found.opened  # A restored order had another.
        connection.send(found)
        if is_named:
            for pairs in lost_pairs(end, order, connection.client, start, record.committed):
                connection.send(pairs)
        return True

    def hear_holder(self, connection: ClientConnection, said: client.Verdict, now: int) -> None:
        """However late a verdict comes, it replaces `unconfirmed` in the record stores."""
        order = self._find((connection.app, holder := said.client or connection.client), said)
        if order and order.holder == holder and stages.stage_of(order.record) is not stages.DECIDED:
            order.record.verdict = statements.verdict(self._end, order, said, now)
            for entry in Untold(order.record), Spooled(msgpack.encode(order.record)):
                self._end.replica.save(entry, urgent=True)

    def _find(self, who: Client, request: client.Resume | client.Verdict) -> LinkOrder | None:
        book, name = self._end.book, request.order
        tables = book.untold, book.untold_copies
        if request.submitted is None:
            found = (untold.find(who[0], name, request.opened) for untold in tables)
        else:
            found = (untold.find_placed(who, name, request.submitted) for untold in tables)
        order = next(map(book.order_of, filter(None, found)), None)
        return order if order and order.app == who[0] else None

    def outcome(
        self, connection: ClientConnection, order: LinkOrder, claim: int, *, has_gap: bool = True
    ) -> client.Status:
        """If it `has_gap`, it moves the client past the pairs that it has not had."""
        end, record = self._end, order.record
        state, reason = stages.report(record, record.verdict, is_open=False)
        found = described(end.link, end.config.peer, order, state, reason, None)
        found.holding = order.side == RECEIVER or connection.client == record.holder.client
        found.reading, found.claim = not found.holding, claim
        if has_gap:
            found.acknowledged = found.committed, found.committed
        return found

    def _review_offered(self) -> None:
        book = self._end.book
        for order in book.open.values():
            if order.declined_by and order.seat.client in order.declined_by:
                self._offered.add(_offer_of(order))
        if self._offered:
            self._offered &= {*map(_offer_of, book.open.values()), *book.untold.unread}

    def _must_wait(self, connection: ClientConnection, record: Record) -> bool:
        """Whether the order is open again, or its offer would displace one the client reads."""
        name = record.ticket.name
        order = self._end.book.open.get(name)
        return name in connection.reading or bool(order and order.record.opened == record.opened)

    def _offer(self, connection: ClientConnection, record: Record) -> int:
        """Returns how many pairs were sent. Those whose IDs are gone come as a gap."""
        end, ticket = self._end, record.ticket
        order, found = end.book.order_of(record), end.book.find(ticket.name)
        if found and found.record.opened != record.opened:
            found = None
        if order.app != connection.app:
            return 0
        offer = client.Incoming(order.name, end.config.peer, ticket.terms, order.bases)
        offer.opened = record.opened
        connection.send(offer)
        named = record.committed if found or names_all_from(record, 0) else 0
        for pairs in lost_pairs(end, found or order, connection.client, 0, named):
            connection.send(pairs)
        connection.send(self.outcome(connection, order, 0, has_gap=not named))
        return named

    def _has_had_its_chance(self, order: LinkOrder, now: int) -> bool:
        """A running client gets a round to save the pairs, and another to give up the rest."""
        record, through = order.record, order.cursor.through
        if through >= record.committed:
            return True
        if (connection := self._client_of(order)) is None:
            return order.is_left or not self._end.host.is_alive(order.seat.lifeline)
        answers = self._pulses.take((order, through), connection, now) or 0
        if answers == 1:
            self._readers.urge(order, expired=True)
        return answers >= 2

    def _client_of(self, order: LinkOrder) -> ClientConnection | None:
        last = order.seat.client
        return self._readers.connection_of(order) or self._clients.find(order.app, last)

    def _waive(self, order: LinkOrder, now: int) -> None:
        if self._client_of(order):
            self._offered.add(_offer_of(order))
        void_through(self._end, order, is_last_chance=True)
        self._end.replica.note(order, Notes(waived=1 << order.side))
        self._end.changed(order, now)

    def _review_untold(
        self, untold: UntoldOrders, who: Client, asked: tuple[Check, list[int]] | None, now: int
    ) -> None:
        connection = self._clients.find(*who)
        is_waiting = asked is not None and not asked[0].is_answered
        untold.note_away(who, connection is None or is_waiting)
        if asked and asked[0].is_answered:
            untold.drop(who, asked[1])
        elif asked and not asked[0].connection.closed:
            self._asked[untold, who] = asked
            return
        records, size, unoffered = untold.by_client.get(who, {}), untold.size(who), []
        share = _ORDERS_OF_ALL_CLIENTS // (len(self._clients.connections) or 1)
        has_many = size >= ASK_AFTER_ORDERS or (size >= share and size >= _FEWEST_ORDERS)
        if connection and untold.unread:
            unoffered = [at for owner, at in sorted(untold.unread - self._offered) if owner == who]
        is_due = unoffered or has_many or self._rounds % ASK_AFTER_ROUNDS == 0
        if not (records and is_due):
            return
        if connection is None:
            self._drop_if_dead(untold, who)
        elif connection.pongs:  # which came after the requests that it repeated
            room, told = WINDOW, [*records.keys() - unoffered]
            for opened in unoffered:
                if room <= 0:
                    break
                if not self._must_wait(connection, record := records[opened].decoded()):
                    room -= self._offer(connection, record)
                    told.append(opened)
            self._asked[untold, who] = Check(connection, connection.probe(now)), told
        elif unoffered:  # A hub's worker has yet to ping the clients of the others.
            self._asked[untold, who] = Check(connection, connection.probe(now)), []

    def _drop_if_dead(self, untold: UntoldOrders, who: Client) -> None:
        end, entries = self._end, untold.by_client[who].values()
        last = next(reversed(entries)).decoded()
        side = LinkOrder.at(end.host.node, last).side
        if end.host.is_alive(last.seat(side).lifeline) is False:
            records = (entry.decoded() for entry in entries)
            untold.drop(who, [r.opened for r in records if not _is_inherited(r, side)])


def _offer_of(order: LinkOrder) -> tuple[Client, int]:
    return (order.app, order.seat.client), order.record.opened


def _is_inherited(record: Record, side: int) -> bool:
    """A later client is owed the pairs that were not acknowledged, and any order it can resume."""
    return record.ticket.terms.is_resumable or record.cursors[side].through < record.committed
