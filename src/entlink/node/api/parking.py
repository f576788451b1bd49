"""Requests about an order that its link cannot answer for yet. Each link has a queue of its own.

Thousands may wait for a peer that is cut off, so the link's `Agenda` says which a turn looks at.
An order that awaits the lead's answer sleeps until that comes. One that awaits the peer's word
sleeps until the link's `_Outlook` changes.

A connection serves all of a node's links, so one that is away must not cost it. If there is no
room, its requests are *shed* until the peer answers. Only then is it closed, to have them repeated,
and such connections take turns at that, so that their repeats find room.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple

from msgspec import json
from msgspec.structs import replace

from entlink.link import knowledge
from entlink.link.end import End
from entlink.link.history.entries import Lacks, LastWord
from entlink.model.limits import MAX_PARKED, MAX_PARKED_BYTES
from entlink.model.names import origin_of
from entlink.model.orders import Terms
from entlink.model.time import NEVER, US
from entlink.node.api.agenda import Agenda
from entlink.node.connection import ClientConnection, Outbox
from entlink.wire import client_messages as client

_AboutAnOrder = client.Ack | client.Resume | client.LetGo | client.Verdict | client.Cancel
_Request = client.Order | _AboutAnOrder
_OVERHEAD_BYTES = 512
_LAST_WORDS_BYTES = MAX_PARKED_BYTES // 4
"""One application's closed clients may leave so much waiting, of each kind of request."""
_SHED_ABOVE = 0.75
"""This is a part of the limits. The rest is for running orders, whose requests are not shed."""
_REPEATED_BELOW, _REPEAT_NS = 0.125, 600 * US
"""Shed requests are asked for once their application has only this part of its limit waiting.

The next connection is then closed after so long for each of them.
"""
_SLICE_PRICE, _LEAST_PAUSE_NS = 3, 200 * US
"""Backlogs take at most a third of a node's time."""
_LOOK_BACK = 8
"""A request is compared with so many of the latest about its order."""
_TOO_MANY = "too many requests are waiting for one link"
_decode = json.Decoder(_AboutAnOrder).decode


class _Parked(NamedTuple):
    connection: ClientConnection
    request: _Request
    size: int
    arrived: int
    needs_word: bool
    """Whether its answer would rest on the order's absence, which the peer must confirm."""
    pong_by: int = 0
    """Until then it waits for a fresh reading of its client's clock."""
    pongs: int = 0
    """It waits until its connection has sent so many."""
    entry: LastWord | None = None
    """How the log has it, once its client has hung up."""

    def awaits_pong(self, now: int) -> bool:
        clock = self.connection.clock
        is_in_doubt = now < self.pong_by and clock.is_pinged and clock.doubt_ns > 0
        return is_in_doubt or self.connection.pongs < self.pongs


class _Outlook(NamedTuple):
    """All that can end a wait for the peer's word."""

    heard_since: int
    can_come: bool
    is_cut_off: bool
    has_gaps: bool
    lacks: Lacks
    removed_through: int | None

    @classmethod
    def of(cls, end: End, now: int) -> "_Outlook":
        word, book = end.peer_word, end.book
        is_cut_off = not end.peer.session or end.peer.is_silent(now)
        through = book.last_stamp if book.removed.is_in_force else None
        return cls(
            word.heard_since, word.can_come(now), is_cut_off, book.has_gaps, book.lacks, through
        )


class _Shed(NamedTuple):
    """A connection's first request that found no room."""

    arrived: int
    had_caught_up: bool
    requests: int = 0
    """How many it has had shed."""

    def is_over(self, outlook: _Outlook) -> bool:
        """Whether a link that has caught up could now answer what the client would repeat."""
        if outlook.heard_since >= self.arrived or outlook.removed_through is not None:
            return True
        return outlook.is_cut_off and not self.had_caught_up  # It can answer for open orders.


class _Queue:
    def __init__(self, end: End) -> None:
        self.by_order: dict[str, list[_Parked]] = {}
        self.by_connection: dict[ClientConnection, Counter[str]] = {}
        self.counts: Counter[ClientConnection] = Counter()
        self.bytes: Counter[str] = Counter()  # by application
        self.last_words: dict[str, dict[tuple[str, str, type], _Parked]] = {}
        """The last request of each closed client, by order, application, client and kind."""
        self._last_bytes: Counter[tuple[str, type]] = Counter()
        self.inquiries: dict[str, list[Callable[[int], None]]] = {}
        self.agenda = Agenda(end.book.open)
        self.outlook: _Outlook | None = None
        self.shed: dict[ClientConnection, _Shed] = {}
        self.next_repeat_at = 0

    def fullness(self, connection: ClientConnection) -> float:
        return max(
            self.counts[connection] / MAX_PARKED, self.bytes[connection.app] / MAX_PARKED_BYTES
        )

    def has_copy(self, name: str, parked: _Parked) -> bool:
        """Whether the connection's latest reports on the order say all that this request does."""
        if not isinstance(request := parked.request, client.Ack | client.Verdict):
            return False
        for connection, earlier, *_ in reversed(self.by_order.get(name, [])[-_LOOK_BACK:]):
            if connection is parked.connection:
                if isinstance(earlier, client.Order | client.Resume | client.LetGo):
                    return False  # It may change what the client is entitled to say.
                if replace(earlier, now=request.now) == request:
                    return True
        return False

    def wake(self, name: str) -> None:
        if name in self.by_order or name in self.last_words:
            self.agenda.wake(name)
        else:
            self.agenda.drop(name)

    def add(self, name: str, parked: _Parked) -> None:
        connection = parked.connection
        self.by_order.setdefault(name, []).append(parked)
        self.by_connection.setdefault(connection, Counter())[name] += 1
        self.counts[connection] += 1
        self.bytes[connection.app] += parked.size
        self.wake(name)

    def keep_last_word(self, name: str, parked: _Parked) -> bool:
        """Returns whether there was room."""
        app, kind = parked.connection.app, type(parked.request)
        earlier = self.last_words.get(name, {}).get(key := (app, parked.connection.client, kind))
        size = self._last_bytes[app, kind] + parked.size - (earlier.size if earlier else 0)
        if size <= _LAST_WORDS_BYTES:
            self.last_words.setdefault(name, {})[key], self._last_bytes[app, kind] = parked, size
            self.wake(name)
        return size <= _LAST_WORDS_BYTES

    def take_last_words(self, name: str) -> list[_Parked]:
        taken = self.last_words.pop(name, {})
        for (app, _, kind), parked in taken.items():
            self._last_bytes[app, kind] -= parked.size
        return [*taken.values()]

    def take(self, name: str, sender: ClientConnection | None = None) -> list[_Parked]:
        """Remove the requests about the order, of one connection or of all."""
        waiting = self.by_order.pop(name, [])
        if sender and (others := [each for each in waiting if each.connection is not sender]):
            self.by_order[name] = others
        taken = [each for each in waiting if sender in (None, each.connection)]
        for connection, _, size, *_ in taken:
            self.by_connection[connection].pop(name, None)
            self.counts[connection] -= 1
            self.bytes[connection.app] -= size
            if not self.counts[connection]:
                del self.counts[connection], self.by_connection[connection]
        self.wake(name)
        return taken


class Parking:
    handle: Callable[[ClientConnection, _Request, int, int], None]
    """The handler is given the present time, and the time at which the request first arrived."""

    def __init__(self, is_operator: Callable[[ClientConnection], bool]) -> None:
        self.orders: dict[End, _Queue] = {}
        self._is_operator = is_operator

    def park(
        self, name: str, end: End, connection: ClientConnection, request: _Request, arrived: int
    ) -> None:
        """Keep the request until the link can answer for an order of this name."""
        if isinstance(request, client.Cancel | client.Verdict) and knowledge.must_wait(end, name):
            order = end.book.open.get(name)
            if order and (order.app == connection.app or self._is_operator(connection)):
                order.is_unwanted = True
        if type(request) is client.LetGo and (queue := self.orders.get(end)):
            for parked in queue.take(name, connection):
                if not (type(parked.request) is client.Resume and parked.request.take_over):
                    queue.add(name, parked)  # The client has given up only its take-overs.
        parked = _Parked(connection, request, _size(request), arrived, False)
        if not ((queue := self.orders.get(end)) and queue.has_copy(name, parked)):
            self._add(name, end, parked)

    def await_client(
        self, end: End, connection: ClientConnection, request: client.Resume, arrived: int, now: int
    ) -> bool:
        """Keep a request until a later `pong` shows that its client has not given it up.

        Returns whether it is kept.
        """
        if is_kept := connection.pongs < (pongs := connection.roll_call(arrived, now)):
            parked = _Parked(connection, request, _size(request), arrived, False, pongs=pongs)
            self._add(request.order, end, parked)
        return is_kept

    def await_word(
        self, end: End, connection: ClientConnection, request: _AboutAnOrder, arrived: int, now: int
    ) -> None:
        """Keep the request until the peer has answered a question that was sent after it came."""
        if not connection.closed:  # Otherwise nobody is left to hear the answer.
            end.peer_word.want(arrived, now)
            parked = _Parked(connection, request, _size(request), arrived, True)
            self._add(request.order, end, parked)

    def await_pong(
        self,
        name: str,
        end: End,
        connection: ClientConnection,
        request: client.Order | client.Resume,
        terms: Terms,
        arrived: int,
        now: int,
    ) -> bool:
        """Keep a request with a deadline, if all readings of its clock may have waited in a socket.

        Returns whether it is kept.
        """
        clock, is_of_use = connection.clock, end.replica.caught_up and not connection.closed
        if clock.doubt_ns <= terms.unanswered_margin_ns or not is_of_use:
            return False
        if (queue := self.orders.get(end)) and connection in queue.shed:
            return False
        if not clock.is_pinged:
            connection.probe(now)
        if now < (until := clock.wait_for_pong(terms, now)):
            end.alarms[self._end_wait, (end, until)] = until
            self._add(
                name, end, _Parked(connection, request, _size(request), arrived, False, until)
            )
        return now < until

    def _end_wait(self, wait: tuple[End, int], now: int) -> None:
        self.resume(wait[0], now)

    def inquire(self, end: End, name: str, then: Callable[[int], None]) -> None:
        """Call `then` once the peer has said whether its archive has the name, or is silent."""
        self._queue_of(end).inquiries.setdefault(name, []).append(then)

    def _queue_of(self, end: End) -> _Queue:
        return self.orders.get(end) or self.orders.setdefault(end, _Queue(end))

    def _add(self, name: str, end: End, parked: _Parked) -> None:
        connection, queue = parked.connection, self._queue_of(end)
        is_crowded = connection in queue.shed or queue.fullness(connection) > _SHED_ABOVE
        is_running = end.replica.caught_up and name in end.book.open
        if is_crowded and not (is_running or connection.closed):
            shed = queue.shed.get(connection) or _Shed(parked.arrived, end.replica.caught_up)
            queue.shed[connection] = shed._replace(requests=min(shed.requests + 1, MAX_PARKED))
            connection.await_link(end.config.peer)  # so that `sync` names the link
            if type(request := parked.request) is client.Cancel:
                connection.send(client.Error("busy", _TOO_MANY, request.ref))
            return
        queue.add(name, parked)
        if queue.fullness(connection) > 1:
            connection.reject(client.Error("busy", _TOO_MANY))

    def end_of(self, name: str, connection: ClientConnection) -> End | None:
        """The link for which this connection's requests about the order are waiting."""
        for end, queue in self.orders.items():
            if name in queue.by_connection.get(connection, ()):
                return end
        return None

    def is_resumed(self, end: End, name: str) -> bool:
        """Whether a client that is still there waits to read on in this order."""
        waiting = self.orders[end].by_order.get(name, ()) if end in self.orders else ()
        return any(type(e.request) is client.Resume and not e.connection.closed for e in waiting)

    def is_unwanted(self, end: End, name: str, app: str) -> bool:
        """Whether a request that would end this order of the application is waiting."""
        waiting = self.orders[end].by_order.get(name, ()) if end in self.orders else ()
        ending = (each for each in waiting if type(each.request) in (client.Cancel, client.Verdict))
        return any(e.connection.app == app or self._is_operator(e.connection) for e in ending)

    def ends_of(self, connection: ClientConnection) -> list[End]:
        """The links for which any of this connection's requests are waiting."""
        return [end for end, queue in self.orders.items() if connection in queue.counts]

    def resume(self, end: End, now: int) -> None:
        """Handle the requests that were waiting for this link, if they need wait no longer."""
        if (queue := self.orders.get(end)) is None or not end.replica.caught_up:
            return
        agenda = queue.agenda
        if (outlook := _Outlook.of(end, now)) != queue.outlook:
            agenda.end_waits_for_word()
            queue.outlook = outlook
        for name in [name for name in agenda.awake if name in queue.last_words]:
            self._carry_out_last_words(name, queue, end, now)
        for name in list(queue.inquiries):
            if end.book.may_lack(name) and end.peer_word.can_come(now):
                end.archive_copy.ask(name)
            else:
                for then in queue.inquiries.pop(name):
                    then(now)
        for name in list(agenda.awake):
            self._look_at(name, queue, end, now)
        if now >= agenda.wake_at:
            self._work_off_a_slice(queue, end, now)
        if queue.shed and now >= queue.next_repeat_at:
            _ask_for_a_repeat(queue, outlook, end, now)
        repeat_at = queue.next_repeat_at if queue.shed and queue.next_repeat_at > now else NEVER
        if (wake_at := min(agenda.wake_at, repeat_at)) < NEVER:
            end.alarms[self.resume, end] = wake_at
        if not (queue.by_order or queue.last_words or queue.inquiries or queue.shed):
            self.orders.pop(end, None)

    def resume_open_orders(self, end: End, now: int) -> None:
        """As `resume`, after a catch-up, which may have brought orders of the backlog."""
        if queue := self.orders.get(end):
            queue.agenda.wake_open_orders()
            self.resume(end, now)

    def hasten(self, end: End, name: str, now: int) -> None:
        """What was said of this name must be dealt with before a new order takes it."""
        queue = self.orders.get(end)
        if queue and queue.agenda.is_put_off(name) and end.replica.caught_up:
            self._carry_out_last_words(name, queue, end, now)
            self._look_at(name, queue, end, now)

    def _work_off_a_slice(self, queue: _Queue, end: End, now: int) -> None:
        began_ns = end.host.line.cpu_ns()
        for name in queue.agenda.next_slice():
            self._carry_out_last_words(name, queue, end, now)
            self._look_at(name, queue, end, now)
        pause_ns = max(_SLICE_PRICE * (end.host.line.cpu_ns() - began_ns), _LEAST_PAUSE_NS)
        others = [e for e, q in self.orders.items() if q.agenda.backlog and e.replica.caught_up]
        queue.agenda.pause(pause_ns * len({end, *others}), now)

    def _carry_out_last_words(self, name: str, queue: _Queue, end: End, now: int) -> None:
        if name in queue.last_words and not (
            knowledge.must_wait(end, name) or end.book.may_lack(name)
        ):
            for connection, request, _, arrived, *_ in queue.take_last_words(name):
                connection.reading[name] = end.link  # Another link may have that name too.
                self.handle(connection, request, now, arrived)
            end.replica.save(LastWord(name))

    def _look_at(self, name: str, queue: _Queue, end: End, now: int) -> None:
        """Handle the order's requests, or let it sleep if something is sure to wake it."""
        if name not in queue.by_order and name not in queue.last_words:
            queue.agenda.drop(name)
            return
        waiting, must_wait = queue.by_order.get(name, []), knowledge.must_wait(end, name)
        if waiting and not (must_wait or _all_await_word(name, waiting, end, now)):
            self.retry(end, name, now)
            return
        if may_lack := end.book.may_lack(name):
            end.archive_copy.ask(name)
            awaits_word = bool(queue.outlook and queue.outlook.is_cut_off)
        else:
            awaits_word = name not in queue.last_words
        if awaits_word and not (must_wait or any(each.awaits_pong(now) for each in waiting)):
            queue.agenda.await_word(name)
        elif knowledge.is_unanswered(end, name) and not may_lack:
            queue.agenda.drop(name)

    def answered(self, end: End, name: str) -> None:
        """The order has been admitted or refused, so this link's turn looks at its requests."""
        if end in self.orders:
            self.orders[end].wake(name)

    def retry(self, end: End, name: str, now: int) -> None:
        """Handle the requests about one order again. Any that must still wait are parked anew."""
        for parked in self.orders[end].take(name) if end in self.orders else ():
            if not parked.connection.closed:  # A reload may have taken its application away.
                self.handle(parked.connection, parked.request, now, parked.arrived)

    def last_words_of(
        self, connection: ClientConnection
    ) -> Iterator[tuple[End, str, list[_Request]]]:
        """The connection's requests that would outlast it, by link and order."""
        for end, queue in self.orders.items() if not connection.rejected else ():
            for name in queue.by_connection.get(connection, ()):
                own = (
                    each.request for each in queue.by_order[name] if each.connection is connection
                )
                yield end, name, list(filter(_outlasts_its_client, own))

    def take_overs_of(self, connection: ClientConnection, end: End, name: str) -> list[_Request]:
        """The connection's waiting take-overs of the order, if they acknowledge any pairs."""
        waiting = self.orders[end].by_order.get(name, ()) if end in self.orders else ()
        own = (each.request for each in waiting if each.connection is connection)
        return [
            each for each in own if type(each) is client.Resume and each.take_over and each.through
        ]

    def forget(self, connection: ClientConnection) -> list[tuple[End, str]]:
        """Keep only the connection's last words. Returns the orders that it was asking about."""
        awaited = []
        for end, queue in self.orders.items():
            queue.shed.pop(connection, None)
            for name in list(queue.by_connection.get(connection, ())):
                awaited.append((end, name))
                order = end.book.open.get(name)
                opened = order.record.opened if order else 0
                for parked in queue.take(name, connection):
                    if not isinstance(request := parked.request, client.Order | client.LetGo):
                        opened = request.opened or opened
                    if _outlasts_its_client(request) and not connection.rejected:
                        entry = _entry_of(parked, opened)
                        if queue.keep_last_word(name, parked._replace(entry=entry)) and entry:
                            end.replica.save(entry, urgent=True)
        return awaited

    def snapshot(self, end: End) -> Iterator[LastWord]:
        for words in self.orders[end].last_words.values() if end in self.orders else ():
            yield from (parked.entry for parked in words.values() if parked.entry)

    def recover(self, end: End, entry: LastWord, now: int) -> None:
        queue = self._queue_of(end)
        if not entry.request:
            queue.take_last_words(entry.name)
            return
        sender, request = ClientConnection(-1, Outbox(), now, now), _decode(entry.request)
        sender.app, sender.client, sender.closed = entry.app, entry.client, True
        sender.flow, sender.greeted_at = f"{end.host.node}/{entry.app}", NEVER
        parked = _Parked(sender, request, _size(request), now, False, entry=entry)
        queue.keep_last_word(entry.name, parked)


def _ask_for_a_repeat(queue: _Queue, outlook: _Outlook, end: End, now: int) -> None:
    """Close the first connection whose shed requests could now be answered, and have room."""
    for connection, shed in queue.shed.items():
        is_full = queue.bytes[connection.app] > _REPEATED_BELOW * MAX_PARKED_BYTES
        if not shed.is_over(outlook):
            end.peer_word.want(shed.arrived, now)
        elif not (is_full and (outlook.can_come or queue.agenda.backlog)):
            del queue.shed[connection]
            queue.next_repeat_at = now + shed.requests * _REPEAT_NS
            why = f"the link to {end.config.peer} had no room for some requests: repeat them"
            connection.reject(client.Error("busy", why))
            return


def _entry_of(parked: _Parked, opened: int) -> LastWord | None:
    """A backup can bring the request back at any time, so it must say which order it means."""
    sender, request = parked.connection, parked.request
    if isinstance(request, client.Order | client.LetGo) or not opened:
        return None
    line = json.encode(replace(request, opened=opened))
    return LastWord(request.order, sender.app, sender.client, line)


def held_order(request: _Request) -> int:
    """The `opened` of the order that a holder asks after, or 0. Only a holder decides by that.

    If the holder does not say when its order was opened, that may be later than any disk.
    """
    match request:
        case client.Resume(take_over=False) | client.Verdict():
            return 0 if origin_of(request.order) == request.peer else request.opened or NEVER
    return 0


def _size(request: _Request) -> int:
    return len(json.encode(request)) + _OVERHEAD_BYTES


def _all_await_word(name: str, waiting: list[_Parked], end: End, now: int) -> bool:
    """Whether each connection's first request awaits the peer. A cancel awaits no silent peer."""
    first = {parked.connection: parked for parked in reversed(waiting)}
    return all(
        (parked.needs_word or end.book.may_lack(name))
        and knowledge.lacks_word(end, name, parked.arrived, held_order(parked.request))
        and (type(parked.request) is not client.Cancel or end.peer_word.can_come(now))
        for parked in first.values()
        if not parked.awaits_pong(now)
    )


def _outlasts_its_client(request: _Request) -> bool:
    """Every request does, unless it asks for an order, which nobody is left to read."""
    if isinstance(request, client.Resume):
        return not request.take_over
    if isinstance(request, client.Cancel):
        return not request.if_abandoned
    return not isinstance(request, client.Order)
