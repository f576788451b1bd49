"""Checks each request of a client, and takes it to the link that it concerns."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import get_args

from entlink.link import knowledge
from entlink.link.order import LinkOrder
from entlink.model.names import origin_of
from entlink.model.orders import Reason
from entlink.model.physics import Basis, can_be_drawn
from entlink.model.refusals import NO_REFUSALS, refusal
from entlink.model.time import NEVER
from entlink.node.api import absences, cancels, reports
from entlink.node.api.absences import is_about, made_no_order
from entlink.node.api.console import Console
from entlink.node.api.look_up import answer_look_up, link_for, open_orders
from entlink.node.api.ordering import Ordering
from entlink.node.api.past import Past
from entlink.node.api.syncs import Syncs
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection, Handlers
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.programs.service import Programs
from entlink.node.service import statements
from entlink.node.service.claims import Claim
from entlink.node.service.windows import WindowRequest
from entlink.wire import client_messages as client
from entlink.wire.records import RECEIVER, REQUESTER

_Acknowledgement = client.Ack | client.Resume
_AboutPairs = client.Ack | client.Resume | client.LetGo | client.Verdict


class Requests:
    def __init__(
        self, links: NodeLinks, clients: Clients, console: Console, programs: Programs
    ) -> None:
        self._links = links
        self._clients = clients
        self._console = console
        self._parking = links.parking
        self._parking.handle = self._handle_again
        self._held_back = links.inquiries.held_back
        self.ordering = Ordering(links, clients)
        self._syncs = Syncs(links.log)
        past = Past(links.recording, clients)
        self.handlers: Handlers = {
            None: self._greet,
            client.Order: self._order,
            client.Ack: self._ack,
            client.Choose: self._choose,
            client.Verdict: self._verdict,
            client.Resume: self._resume,
            client.LetGo: self._let_go,
            client.Release: self._release,
            client.Operate: self._operate,
            client.RunProgram: programs.handle,
            client.Pong: self._pong,
            client.ShowToken: clients.take_token,
            client.Hurry: lambda *_: None,
            client.Noted: self._noted,
            client.Retire: links.retire,
            client.Cancel: partial(cancels.handle, links, clients),
            client.WatchCancels: links.waiting.watch,
            client.GaveUp: self._gave_up,
            client.Sync: self._sync,
            client.Accept: self._accept,
            client.GetQuote: self._quote,
            client.GetReceiver: self._get_receiver,
            **dict.fromkeys(get_args(WindowRequest), self._about_windows),
            client.LookUp: _contained(partial(answer_look_up, links, clients)),
            client.GetOrders: _contained(self._get_orders),
            client.GetLinks: _contained(self._get_links),
            client.Inspect: _contained(console.handle),
            client.GetPastOrders: past.handle,
            client.GetOwnUsage: past.handle,
            client.Drain: console.handle,
            client.Revoke: clients.revoke,
            client.Hello: _refuse_hello,
        }

    def _greet(self, connection: ClientConnection, request: client.Request, now: int) -> None:
        if replaced := self._clients.greet(connection, request):
            self.hang_up(replaced, now)
        if connection.app:  # A pong says more of the client's clock than a `hello` that waited.
            self._clients.lags.opened(connection, now)

    def _handle_again(
        self, connection: ClientConnection, request: client.Request, now: int, arrived: int
    ) -> None:
        self.handlers[type(request)](connection, request, now, arrived)

    def hang_up(self, connection: ClientConnection, now: int) -> None:
        """The orders of a closed connection wait for their clients to come back."""
        self._syncs.forget(connection)
        self._console.hung_up(connection, now)
        self._save_last_words(connection, now)
        read = self._orders_read_by(connection)
        awaited = (end.book.open.get(name) for end, name in self._parking.forget(connection))
        for order in (*filter(None, awaited), *(order for _, order in read)):
            if order.record.holder.client == connection.client:
                order.note_holder(has_left=not connection.rejected)
                order.note_left(now)
        for link, order in read:
            link.readers.detach(order, now)
        for link in [link for link in self._links if link.claims.pending]:
            self._links.stirred[link] = None
            link.claims.hung_up(connection, now)
        for link in self._links:
            if link.doubts.hung_up(connection, now):
                self._links.stirred[link] = None

    def _noted(self, connection: ClientConnection, request: client.Noted, now: int) -> None:
        if link := self._links.to(request.peer):
            link.doubts.noted(connection, request)

    def _sync(self, connection: ClientConnection, request: client.Sync, now: int) -> None:
        for end, name, _ in list(self._parking.last_words_of(connection)):
            self._save_cursors(self._links.by_peer[end.config.peer], name, connection, now)
        behind = self._save_last_words(connection, now) | connection.awaited_links
        self._syncs.add(connection, request.ref, behind)

    def _save_cursors(
        self, link: ServedLink, name: str, connection: ClientConnection, now: int
    ) -> None:
        """A waiting take-over acknowledges pairs too. Save that, or have `sync` name the link."""
        if take_overs := self._parking.take_overs_of(connection, link.end, name):
            order = link.end.book.open.get(name)
            if order is None or not self._save_early(link, order, connection, take_overs, now):
                self._syncs.note_dropped(connection, [link.end.config.peer])
            self._links.stirred[link] = None

    def _save_last_words(self, connection: ClientConnection, now: int) -> set[str]:
        """Parked requests wait in memory while the peer is away, and a restart would lose them.

        Returns the peers of the links on which some could not be saved.
        """
        behind = set()
        for end, name, requests in list(self._parking.last_words_of(connection)):
            link, order = self._links.by_peer[end.config.peer], end.book.open.get(name)
            if order is None or not self._save_early(link, order, connection, requests, now):
                behind.add(end.config.peer)
            self._links.stirred[link] = None
            self._links.log.hurry()
        return behind

    def _save_early(
        self,
        link: ServedLink,
        order: LinkOrder,
        connection: ClientConnection,
        requests: Sequence[client.Request],
        now: int,
    ) -> bool:
        """Returns whether the log now has all that these requests say."""
        is_cancelled = any(isinstance(r, client.Cancel) and is_about(order, r) for r in requests)
        if is_cancelled and (order.app == connection.app or self._clients.is_operator(connection)):
            link.end.note_cancelled(order)
        acks = [r for r in requests if isinstance(r, client.Ack | client.Resume)]
        for ack in acks:
            may = order.app == connection.app and _is_meant(order, connection, ack)
            if not (may and link.progress.save_early(order, connection, ack, now)):
                return False
        has_verdict = any(isinstance(request, client.Verdict) for request in requests)
        return not has_verdict and all(ack.through <= order.cursor.through for ack in acks)

    def _release(self, connection: ClientConnection, request: client.Release, now: int) -> None:
        """Nearly always they are all that is left of one herald's pairs."""
        app, pairs = connection.app, request.pairs
        link = self._links.use(pairs[0].partition("/")[0]) if pairs else None
        if link and link.end.qubits.release_whole(app, pairs, now):
            return
        for name in _links_of(pairs):
            if link := self._links.use(name):
                link.end.qubits.release(app, pairs, now)

    def _choose(self, connection: ClientConnection, request: client.Choose, now: int) -> None:
        if link := self._links.to(request.peer):
            link.choices.choose(connection, request, now)

    def _quote(self, connection: ClientConnection, request: client.GetQuote, now: int) -> None:
        if _is_valid(connection, request.terms.objection, request.ref):
            self.ordering.quote(connection, request, now)

    def _gave_up(self, connection: ClientConnection, request: client.GaveUp, now: int) -> None:
        if objection := request.terms.objection or _objection_to_reason(request.reason):
            connection.reject(client.Error("invalid", objection))
        else:
            self.ordering.gave_up(connection, request, now)

    def _get_receiver(
        self, connection: ClientConnection, request: client.GetReceiver, now: int
    ) -> None:
        if link := self._links.to(request.peer):
            link.far_receivers.ask(connection, request, now)
        else:
            connection.send(client.Receiver(request.ref))

    def _about_windows(
        self, connection: ClientConnection, request: WindowRequest, now: int
    ) -> None:
        if link := self._links.to(request.peer):
            link.windows.ask(connection, request, now)
        else:
            connection.send(client.Windows(request.ref, [], refusal(Reason.NO_SUCH_LINK)))

    def _get_orders(
        self, connection: ClientConnection, request: client.GetOrders, now: int
    ) -> None:
        connection.send(open_orders(self._links, connection, request, now))

    def _get_links(self, connection: ClientConnection, request: client.GetLinks, now: int) -> None:
        neighbours = [reports.neighbour(link, now) for link in self._links.present]
        ends = (link.end for link in self._links.removed)
        removed = [end.config.peer for end in ends if end.book.open or end.book.windows]
        connection.send(client.Links(request.ref, neighbours, removed))

    def _order(
        self,
        connection: ClientConnection,
        request: client.Order,
        now: int,
        arrived: int | None = None,
    ) -> None:
        terms = request.terms
        if objection := terms.objection or _objection_to(request.bases):
            connection.reject(client.Error("invalid", objection))
            return
        name = f"{connection.flow}/{request.id}"
        link = self._links.to(request.peer)
        if link and connection.owes_pong:
            self._clients.lags.ordered(connection, request.now, now)
            link.end.role.new_lags([connection.app], now)
        if self._parking.orders and link:
            self._parking.hasten(link.end, name, now)
        is_retry = request.submitted < connection.greeted_at
        if link and (
            link.end.book.is_damaged(name)
            or (is_retry and (not link.end.replica.caught_up or link.end.book.may_lack(name)))
            or (
                (self._links.copying or self._held_back)
                and self._is_held_back(name, link, connection, request, now)
            )
        ):
            # The order may have been admitted before.
            self._parking.park(name, link.end, connection, request, arrived or now)
        elif not (
            link
            and connection.clock.doubt_ns
            and self._parking.await_pong(
                name, link.end, connection, request, terms, arrived or now, now
            )
        ):
            self.ordering.place(name, link, connection, request, now)

    def _is_held_back(
        self,
        name: str,
        link: ServedLink,
        connection: ClientConnection,
        request: client.Order,
        now: int,
    ) -> bool:
        is_fresh = request.new_id and connection.is_first_with(name, request.submitted)
        return self._links.inquiries.hold_back(name, link, now, is_fresh=is_fresh)

    def _ack(
        self, connection: ClientConnection, request: client.Ack, now: int, arrived: int = 0
    ) -> None:
        if not request.peer and (name_of_link := connection.reading.get(request.order)):
            link = self._links.use(name_of_link)
            if link and not self._parking.orders and link.flat.ack(connection, request, now):
                return
        else:
            link = link_for(self._links, connection, request)
        if (order := self._find(link, connection, request, now, arrived or now)) and link:
            if order.terms.round is not None and not request.lost:
                link.choices.taken(order, connection, request, now)
            link.progress.acknowledge(order, connection, request, now)
            if not order.stored:
                self._note_if_ignored(link, order, connection, request)

    def _note_if_ignored(
        self,
        link: ServedLink,
        order: LinkOrder,
        connection: ClientConnection,
        ack: _Acknowledgement,
    ) -> None:
        """No client erases measured pairs that another reads, and `sync` must not say it has."""
        if (
            link.progress.is_read_by_another(order, connection)
            and ack.through > order.cursor.through
        ):
            self._syncs.note_dropped(connection, [link.end.config.peer])

    def _verdict(
        self, connection: ClientConnection, request: client.Verdict, now: int, arrived: int = 0
    ) -> None:
        link = self._links.to(request.peer)
        if link and not self._parking.orders and link.flat.verdict(connection, request, now):
            return
        if (order := self._find(link, connection, request, now, arrived or now)) and link:
            link.verdicts.decide(order, connection, request, now)

    def _let_go(
        self, connection: ClientConnection, request: client.LetGo, now: int, arrived: int = 0
    ) -> None:
        """A client that has since come back says what still holds."""
        link = self._links.to(request.peer)
        if link and self._parking.orders:
            self._save_cursors(link, request.order, connection, now)
        order = self._find(link, connection, request, now, arrived or now)
        is_latest = self._clients.find(connection.app, connection.client) in (None, connection)
        if link and order and is_latest:
            link.claims.let_go(order, connection, request, now)

    def _resume(
        self, connection: ClientConnection, request: client.Resume, now: int, arrived: int = 0
    ) -> None:
        link, arrived = self._links.to(request.peer), arrived or now
        if not ((order := self._find(link, connection, request, now, arrived)) and link):
            return
        knows_more = statements.knows_more(link.end.link, connection.client, request, order)
        if (
            knows_more
            and knowledge.lacks_word(link.end, order.name, arrived)
            and not connection.closed
        ):
            # The answer would be `unknown`, but it may be this node that is out of date.
            self._parking.await_word(link.end, connection, request, arrived, now)
            return
        may_displace = link.claims.may_displace(order, connection, request)
        if may_displace and self._parking.await_client(link.end, connection, request, arrived, now):
            return
        holds = request.take_over or order.record.holder.client == connection.client
        has_clock = connection.greeted_at < NEVER  # A request from the log has none.
        if request.deadline is not None and order.side == REQUESTER and holds and has_clock:
            is_guess = order.expires is None or order.uncertainty_ns
            asked = order.name, link.end, connection, request, order.terms
            if is_guess and self._parking.await_pong(*asked, arrived, now):
                return
            link.restate(order, request.deadline, connection.clock, now)
        made = connection.made_from(request, arrived), connection.made_by(request, arrived)
        claim = Claim(connection, request, *made)
        link.claims.resume(order, claim, now)
        if not order.stored:
            self._note_if_ignored(link, order, connection, request)

    def _find(
        self,
        link: ServedLink | None,
        connection: ClientConnection,
        request: _AboutPairs,
        now: int,
        arrived: int,
    ) -> LinkOrder | None:
        """The order that the request may act on now. Without one, it is parked or answered here."""
        if link:
            name, end = request.order, link.end
            may_wait = self._parking.orders or knowledge.must_wait(end, name)
            if may_wait and self._must_park(connection, request, link):
                self._parking.park(name, end, connection, request, arrived)
                return None
            order = end.book.open.get(name) or end.book.find(name)
            if order and order.app == connection.app and _is_meant(order, connection, request):
                return order
            if end.book.may_lack(name) and self._must_park(connection, request, link):
                self._parking.park(name, end, connection, request, arrived)
                return None
        if isinstance(request, client.Resume | client.Verdict):
            absences.answer(self._links, self._clients, connection, request, arrived, now)
        elif isinstance(request, client.Ack):
            self._drop_ack(connection, request)
        return None

    def _drop_ack(self, connection: ClientConnection, ack: client.Ack) -> None:
        if ack.peer and ack.peer not in self._links.by_peer:
            connection.await_link(ack.peer)
        else:  # A link that is catching up may have its order.
            ends = (each.end for each in self._links)
            unsure = (e for e in ends if not e.replica.caught_up or e.book.may_lack(ack.order))
            self._syncs.note_dropped(connection, (end.config.peer for end in unsure))

    def _must_park(
        self, connection: ClientConnection, request: _AboutPairs, link: ServedLink
    ) -> bool:
        """A request waits behind its client's earlier ones, or if the order could be its own."""
        name = request.order
        if self._parking.orders and self._parking.end_of(name, connection) is link.end:
            return True
        if not (knowledge.must_wait(link.end, name) or link.end.book.may_lack(name)):
            return False
        if isinstance(request, client.Verdict) and made_no_order(link, connection, request):
            return False
        return origin_of(name) == link.end.config.peer or connection.may_place(name)

    def _pong(self, connection: ClientConnection, pong: client.Pong, now: int) -> None:
        """Hand-overs may have been waiting for a pong, but only if the node asked for one."""
        if connection.owes_pong:
            connection.owes_pong, connection.backlog_sent = False, 0
            self._clients.lags.ponged(connection, pong.now, now)
            for link, order in self._orders_read_by(connection):
                link.readers.report(order, now)
        if self._console.waiting:
            self._console.ponged(connection, now)
        for end in self._parking.ends_of(connection):
            self._links.use(end.link)
            self._parking.resume(end, now)

    def _orders_read_by(self, connection: ClientConnection) -> list[tuple[ServedLink, LinkOrder]]:
        return [
            (link, order)
            for name, link_of_order in connection.reading.items()
            if (link := self._links.use(link_of_order)) and (order := link.end.book.open.get(name))
        ]

    def _accept(self, connection: ClientConnection, request: client.Accept, now: int) -> None:
        if not _is_valid(connection, _objection_to(request.bases), request.ref):
            return
        if not self._clients.accept(connection, request):
            return
        self._answer_after_offers(connection, request.ref, now)
        app, links = connection.app, self._links
        awaiting = [k for k in links for order in k.end.book.open.values() if order.app == app]
        for link in dict.fromkeys(awaiting):
            if link.end.replica.caught_up:
                links.stirred[link] = None
                link.receiving.offer_orphans(connection, not request.again, now)
        for link in links if request.doubts else ():
            if link.end.book.shelf.doubts:
                link.doubts.tell_receivers()

    def _answer_after_offers(self, connection: ClientConnection, ref: int, now: int) -> None:
        """After `ok`, no order comes in from a sender that is no longer accepted."""
        owed = {
            order: link
            for link, order in self._orders_read_by(connection)
            if order.side == RECEIVER
            and link.readers.is_unannounced(order, connection)
            and not connection.accepts(order.name)
        }

        def offered(order: LinkOrder, in_time: bool, now: int) -> None:
            link = owed.pop(order)
            if not (in_time or connection.accepts(order.name)):  # It may have changed its mind.
                link.end.cancel(order, Reason.NOT_ACCEPTING, now)
                link.readers.detach(order, now)
            if not owed:
                connection.send(client.Ok(ref))

        if not owed:
            connection.send(client.Ok(ref))
        for order, link in list(owed.items()):
            is_offered = partial(_is_offered, link, connection)
            link.waits.add(order, connection, is_offered, partial(offered, order), now)

    def _operate(self, connection: ClientConnection, request: client.Operate, now: int) -> None:
        ref = request.ref
        name, *others = _links_of([action.pair for action in request.actions])
        if others:
            connection.send(client.Error("invalid", "one request acts on one link's pairs", ref))
        elif (link := self._links.use(name)) is None or link.end.config.is_removed:
            if link:  # What is called gone must be gone, should the link be back.
                link.end.qubits.release(connection.app, [a.pair for a in request.actions], now)
            connection.send(client.Results(ref, [None] * len(request.actions)))
        else:
            key = connection.app, connection.client, ref
            link.end.operations.operate(key, request, connection.send, now)


def _contained(handler: Callable[..., None]) -> Callable[..., None]:
    """A request that only reads leaves nothing half changed, so its failure spares the node."""

    def handle(connection: ClientConnection, request: client.Request, now: int) -> None:
        try:
            handler(connection, request, now)
        except Exception:
            connection.fail()

    return handle


def _is_offered(link: ServedLink, connection: ClientConnection, order: LinkOrder) -> bool:
    return not link.readers.is_unannounced(order, connection)


def _links_of(pairs: list[str]) -> Iterable[str]:
    return dict.fromkeys([pair.partition("/")[0] for pair in pairs])


def _refuse_hello(connection: ClientConnection, _: client.Hello, now: int) -> None:
    connection.reject(client.Error("invalid", "`hello` comes only once"))


def _objection_to_reason(reason: Reason) -> str | None:
    return f"no order is refused as `{reason}`" if reason in NO_REFUSALS else None


def _objection_to(bases: tuple[Basis, ...]) -> str | None:
    is_fine = bases is client.DEFAULT_BASES or can_be_drawn(bases)
    return None if is_fine else "each basis needs a positive, finite weight"


def _is_valid(connection: ClientConnection, objection: str | None, ref: int) -> bool:
    """The client is told of an objection."""
    if objection:
        connection.send(client.Error("invalid", objection, ref))
    return not objection


def _is_meant(order: LinkOrder, connection: ClientConnection, request: _AboutPairs) -> bool:
    """Whether the request is about this order, and comes from a client that may make it."""
    if request.opened not in (0, order.record.opened) and not order.record.is_restored:
        return False
    if type(request) is client.Verdict and order.side == REQUESTER:
        who, holder = request.client or connection.client, order.record.holder
        return who == holder.client or who in holder.earlier
    if isinstance(request, _Acknowledgement) and request.submitted is not None:
        return statements.is_placing(order.record, connection.client, request.submitted)
    return True
