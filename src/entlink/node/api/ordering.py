"""New orders and quotes: answered at once if this end can, or else put to the link's lead."""

from msgspec.structs import replace

from entlink.link import troubles
from entlink.link.history import deadlines
from entlink.link.order import LinkOrder
from entlink.model.names import MADE_UP, order_name
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.physics import Basis
from entlink.model.refusals import refusal
from entlink.model.tickets import parse_ticket, quote_id
from entlink.model.time import US
from entlink.node.api.repeats import answer_repeat, refuse_id
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.service import statements
from entlink.node.service.placing import is_same_order
from entlink.wire import client_messages as client
from entlink.wire.peer_messages import Request
from entlink.wire.records import Record, Ticket


class Ordering:
    def __init__(self, links: NodeLinks, clients: Clients) -> None:
        self._links = links
        self._clients = clients
        self._quotes = 0

    def place(
        self,
        name: str,
        link: ServedLink | None,
        connection: ClientConnection,
        request: client.Order,
        now: int,
        unchecked: tuple[str, ...] = (),
    ) -> None:
        """`unchecked` has the other workers' neighbours that may have an order of this name."""
        ticket = self._ticket(name, connection, request, request.receiver, request.bases)
        if request.called is not None:
            ticket = _of_try(ticket, request)
        if link is None:
            connection.send(client.Refused(name, no_link := refusal(Reason.NO_SUCH_LINK)))
            if request.called is None:
                self._links.totals.refused("", connection.flow, ticket, no_link, now)
            return
        links, end, terms, submitted = self._links, link.end, request.terms, request.submitted
        deadline = min(submitted, request.now) + terms.deadline_ns
        used_on, clock = links.asked_on(name) or links.of_order(name), connection.clock
        is_made_up = MADE_UP in request.id
        if is_made_up and request.new_id:  # No earlier order can have had this name.
            unchecked = ()
        elif links.unverified or links.copying:
            peers = links.peers_that_may_have(name).union(unchecked)
            unchecked = tuple(sorted(peers - {request.peer}))
        may_be_lost = end.third_copy.lost.exist and not is_made_up
        if may_be_lost and end.third_copy.lost.may_repeat_unseen(now):
            unchecked = tuple(sorted({*unchecked, request.peer}))
        if withheld := request.withheld or 0:
            link.tally.count_withheld(connection, ticket, withheld, now)
        if used_on and end.replica.caught_up and (order := end.book.find(name)):
            link.placing.note_unchecked(order, unchecked)
            _place_again(link, order, connection, ticket, submitted, deadline, now)
        elif used_on is not None and used_on is not link:
            refuse_id(link, connection, ticket, now)
        elif end.tickets.is_barred(name):
            in_doubt = link.doubts.status(connection, name)
            connection.send(in_doubt or client.Ended(name, "failed", Reason.HISTORY_LOST))
        elif refused := link.tally.earlier_refusal(ticket, connection.client, submitted):
            connection.send(refused)
        elif name in link.placing.asked:
            if link.placing.is_asking_for_another(ticket, connection.client, submitted):
                links.parking.park(name, end, connection, request, now)
            else:
                asking = self._request(link, connection, ticket, deadline, request, now)
                link.placing.ask(asking, connection, None, deadline, now)
        elif submitted < connection.greeted_at and (
            clock.expected_at(submitted) < end.replica.cold_at
        ):
            # Two lost disks may have had the first try, so any answer could contradict them.
            connection.send(client.Ended(name, "failed", Reason.NODE_UNREACHABLE))
        elif may_be_lost and end.third_copy.lost.may_include(name):
            answer_repeat(links, self._clients, link, connection, request, ticket, now)
        elif (now if clock.is_shared else clock.at_least(now)) >= deadline:
            link.tally.refuse(connection, ticket, refusal(Reason.DEADLINE), now, submitted)
        elif request.called is not None and (
            quote := self._objection_to_try(name, link, connection, request, now)
        ):
            link.tally.refuse(connection, ticket, quote, now, submitted)
        elif end.is_removed and connection.is_first_with(name, submitted):
            link.tally.refuse(connection, ticket, refusal(Reason.NO_SUCH_LINK), now, submitted)
        elif end.book.lacks.uncopied and end.book.may_lack(name):
            # The peer could not be asked whether this is a repeat.
            link.tally.refuse(connection, ticket, refusal(Reason.LINK_DOWN), now, submitted)
        elif quote := troubles.objection(end, terms, now):
            # A drain hides that the link is down, and the peer may have admitted an earlier try.
            is_cut = (
                quote.reason is Reason.DRAINING and troubles.of_link(end, now) is Reason.LINK_DOWN
            )
            is_unsure = is_cut and not connection.is_first_with(name, submitted)
            link.tally.refuse(connection, ticket, quote, now, submitted, is_given_up=is_unsure)
        elif is_made_up and not _may_make_up(connection, request):
            refuse_id(link, connection, ticket, now)
        elif (unchecked and request.unique_id) or (
            may_be_lost and end.third_copy.lost.await_names(now)
        ):
            link.tally.refuse(connection, ticket, refusal(Reason.CATCHING_UP), now, submitted)
        elif quote := end.ration.objection(ticket, now, withheld):
            link.tally.refuse(connection, ticket, quote, now, submitted)
        elif (
            terms.mode == "measure"
            and connection.stays_behind(request, now)
            and (quote := end.host.line.refusal(ticket, now)).cause is Cause.CPU
        ):
            # The order needs its client's acknowledgements, and those would be read as late.
            # On a node with CPU time to spare the delay is on the way, and does not grow.
            link.tally.refuse(connection, ticket, quote, now, submitted)
        else:
            asking = self._request(link, connection, ticket, deadline, request, now)
            link.placing.ask(asking, connection, None, deadline, now, unchecked)

    def _objection_to_try(
        self,
        name: str,
        link: ServedLink,
        connection: ClientConnection,
        order: client.Order,
        now: int,
    ) -> Quote | None:
        """A cancel for an earlier call of this name must not find this one's order."""
        if self._links.waiting.is_cancelled(connection, order, link.tally, now):
            return refusal(Reason.CANCELLED)
        if self._links.parking.is_unwanted(link.end, name, connection.app):
            return troubles.objection(link.end, order.terms, now) or refusal(Reason.CATCHING_UP)
        return None

    def refuse_id(
        self,
        name: str,
        link: ServedLink,
        connection: ClientConnection,
        order: client.Order,
        now: int,
    ) -> None:
        ticket = self._ticket(name, connection, order, order.receiver, order.bases)
        refuse_id(link, connection, _of_try(ticket, order), now)

    def gave_up(self, connection: ClientConnection, said: client.GaveUp, now: int) -> None:
        name = f"{connection.flow}/{said.id}"
        ticket = self._ticket(name, connection, said, said.receiver, ())
        why = replace(refusal(said.reason), cause=said.cause, limit=said.limit)
        self._links.waiting.has_ended(connection, said)
        if link := self._links.to(said.peer):
            link.tally.gave_up(connection, ticket, why, now)
        else:
            self._links.totals.refused("", connection.flow, ticket, why, now)

    def quote(self, connection: ClientConnection, request: client.GetQuote, now: int) -> None:
        link = self._links.to(request.peer)
        if link is None or link.end.is_removed:  # Unlike an order, a quote is no repeat.
            connection.send(client.Quoted(request.ref, refusal(Reason.NO_SUCH_LINK)))
            return
        self._quotes += 1
        id = quote_id(connection.client, self._quotes)
        name = order_name(self._clients.config.name, connection.app, id)
        ticket = self._ticket(name, connection, request, "", ())
        quote = troubles.objection(link.end, ticket.terms, now)
        if quote := quote or link.end.ration.objection(ticket, now):
            connection.send(client.Quoted(request.ref, quote))
        else:
            deadline = request.now + request.terms.deadline_ns
            asking = self._request(link, connection, ticket, deadline, None, now)
            link.placing.ask(asking, connection, request.ref, deadline, now)

    def _request(
        self,
        link: ServedLink,
        connection: ClientConnection,
        ticket: Ticket,
        deadline: int,
        order: client.Order | None,
        now: int,
    ) -> Request:
        """Without an `order`, the request asks for a quote."""
        clock, limits = link.end.clock, self._clients.config.applications[connection.app].limits
        until = clock.at_least(deadlines.gives_up(ticket.terms, deadline, connection.clock, now))
        count = link.end.ration.stands_for(ticket)
        if order is None:
            return Request(ticket, until, None, clock.name, None, "", count, limits)
        return Request(
            ticket,
            until,
            connection.client,
            clock.name,
            order.submitted,
            order.lifeline,
            count,
            limits,
        )

    def _ticket(
        self,
        name: str,
        connection: ClientConnection,
        request: client.Order | client.GetQuote | client.GaveUp,
        receiver: str,
        bases: tuple[Basis, ...],
    ) -> Ticket:
        app, terms = self._clients.config.applications[connection.app], request.terms
        bases = bases if terms.mode == "measure" else ()
        return Ticket(name, receiver, terms, bases, app.usable_weight, app.id, request.window)


def _of_try(ticket: Ticket, order: client.Order) -> Ticket:
    if order.called is None:
        return ticket
    return replace(ticket, waited_us=max(order.submitted - order.called, 0) // US)


def _may_make_up(connection: ClientConnection, order: client.Order) -> bool:
    """Such an ID names its client. A ticket's also names its peer, so no other link can have it."""
    ticket = parse_ticket(order.id)
    is_elsewhere = ticket and ticket.peer != order.peer
    return order.id.startswith(connection.client + MADE_UP) and not is_elsewhere


def _why_call_failed(
    record: Record, connection: ClientConnection, ticket: Ticket, submitted: int
) -> Reason | None:
    """An earlier try of the same call was admitted after all, and so has been its one order."""
    earlier, waited_us = record.ticket.waited_us, ticket.waited_us
    if earlier is None or waited_us is None or record.submitted in (None, submitted):
        return None
    is_same_call = abs((record.submitted or 0) - submitted + (waited_us - earlier) * US) < US
    if not (is_same_call and record.holder.client == connection.client):
        return None
    return (record.verdict and record.verdict.reason) or record.failure or Reason.LINK_DOWN


def _place_again(
    link: ServedLink,
    order: LinkOrder,
    connection: ClientConnection,
    ticket: Ticket,
    submitted: int,
    deadline: int,
    now: int,
) -> None:
    """The link already has an order of this name. Only the request that made it is a retry."""
    if why := _why_call_failed(order.record, connection, ticket, submitted):
        link.tally.refuse(connection, ticket, Quote(0.0, why), now)
    elif not is_same_order(order.record.ticket, ticket):
        refuse_id(link, connection, ticket, now)
    elif not statements.is_placing(order.record, connection.client, submitted):
        connection.send(link.holders.status(order, now))
    else:
        link.end.old_disks.note_short(order)  # The client has yet to hear the answer.
        link.restate(order, deadline, connection.clock, now)
        link.placing.reconnect(order, connection, now)
