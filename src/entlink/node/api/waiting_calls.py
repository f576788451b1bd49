"""The names under which clients wait to place orders, so that a cancel reaches them.

Between two tries no order has such a name. So the node tells the clients that wait, whose calls
then end whatever becomes of the node. Its disk also keeps when the name was cancelled, for the
tries that are on their way and the clients that are away. A call that begins later may use it.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

from entlink.link.history.entries import CancelledNames
from entlink.link.host import Host
from entlink.model.limits import MAX_OPEN_PER_APPLICATION, VERDICT_GRACE_NS
from entlink.model.names import MADE_UP, app_of, flow_of
from entlink.model.orders import Quote
from entlink.model.recent import Recent
from entlink.model.refusals import can_pass
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.service.tally import Tally
from entlink.wire.client_messages import CalledOff, Cancel, Error, GaveUp, Ok, Order, WatchCancels
from entlink.wire.records import Ticket

_ROUNDED_OFF = 16
"""A try asks for the time that its call has left, less at most this fraction."""
_FORGOTTEN = ""
_CallKey = tuple[str, str, int | None]
"""A client, a peer, and `called`."""


@dataclass(slots=True)
class _Try:
    connection: ClientConnection
    submitted: int
    waits_until: int
    called_off_by: int = 0
    """The count of `pongs` that shows that its client has heard of a cancel."""


@dataclass(slots=True)
class _Cancel:
    wall_ns: int
    at: int
    is_recovered: bool = False
    """Then `at` is only the start of this process, and the wall clock tells how much earlier."""


@dataclass(slots=True)
class _Call:
    """Its last try so far."""

    connection: ClientConnection
    order: Order
    tally: Tally
    waits_until: int


class WaitingCalls:
    """Each of the node's applications has its own tables, so a flood hides nobody else's names."""

    def __init__(self, host: Host, clients: Clients) -> None:
        self._host = host
        self._clients = clients
        most = MAX_OPEN_PER_APPLICATION
        self._last_try = defaultdict[str, Recent[str, _Try]](lambda: Recent(most))
        self._calls = defaultdict[str, Recent[_CallKey, _Call]](lambda: Recent(most))
        self._cancels = defaultdict[str, dict[str, _Cancel]](dict)  # the oldest first

    def recover(self, entry: CancelledNames, now: int) -> None:
        for name, wall_ns in entry.wall_ns.items():
            known = self._cancels[entry.flow].get(name)  # Several workers' logs may be joined.
            if not (name == _FORGOTTEN and known and known.wall_ns > wall_ns):
                self._note(entry.flow, name, _Cancel(wall_ns, now, is_recovered=True))

    def snapshot(self) -> Iterator[CancelledNames]:
        for flow, cancels in self._cancels.items():
            if cancels and app_of(flow) in self._clients.config.applications:
                yield CancelledNames(flow, {name: each.wall_ns for name, each in cancels.items()})

    def watch(self, connection: ClientConnection, request: WatchCancels, now: int) -> None:
        if connection.watches_cancels:
            return
        clock, connection.watches_cancels = connection.clock, True
        since, heard = clock.expected_at(request.since), clock.expected_at(request.heard)
        for name, cancel in self._cancels.get(connection.flow, {}).items():
            if (at := self._time_of(cancel, now)) < since or (name == _FORGOTTEN and at <= heard):
                continue
            connection.send(CalledOff(name, clock.at_least(now) - (now - at)))
            if name == _FORGOTTEN:
                connection.missed_cancels_until = at

    def cancel(self, request: Cancel, now: int) -> None:
        """A request that names a link or an admission is about one try, and not about its call."""
        name, flow = request.order, flow_of(request.order)
        if request.peer or request.opened or request.if_abandoned or MADE_UP in name:
            return
        self._note(flow, name, _Cancel(wall_ns := self._host.wall_ns(), now))
        self._host.log.append("", CancelledNames(flow, {name: wall_ns}), urgent=True)
        last = self._last_try_of(name)
        for connection in self._clients.of(app_of(flow)):
            if connection.watches_cancels:
                connection.send(CalledOff(name, connection.clock.at_least(now)))
                if last and last.connection is connection and not last.called_off_by:
                    last.called_off_by = connection.probe(now)

    def confirm(self, connection: ClientConnection, answer: Ok | Error) -> None:
        """A cancel has found no order. It is answered once no restart could let one follow."""
        if complaint := self._host.log.complaint:
            why = f"a restart could undo this cancel, as {complaint}"
            connection.send(Error("busy", why, answer.ref))
        else:
            self._host.log.once_synced(partial(connection.send, answer))

    def is_cancelled(
        self, connection: ClientConnection, order: Order, tally: Tally, now: int
    ) -> bool:
        """Call for each try of a call that waits."""
        assert order.called is not None
        if order.terms.round is not None:  # A leg's name is never tried again.
            return False
        name, called = f"{connection.flow}/{order.id}", connection.clock.expected_at(order.called)
        until = now + order.terms.deadline_ns + order.terms.deadline_ns // _ROUNDED_OFF
        self._last_try[connection.flow].put(name, _Try(connection, order.submitted, until), now)
        key = connection.client, order.peer, order.called
        self._calls[connection.flow].put(key, _Call(connection, order, tally, until), now)
        if cancel := self._cancels.get(connection.flow, {}).get(name):
            return called <= self._time_of(cancel, now)
        return called <= connection.missed_cancels_until and MADE_UP not in name

    def has_ended(self, connection: ClientConnection, said: GaveUp) -> None:
        if last := self._last_try_of(f"{connection.flow}/{said.id}"):
            last.waits_until = 0
        if calls := self._calls.get(connection.flow):
            calls.pop((connection.client, said.peer, said.called))

    def keep_house(self, now: int) -> None:
        """Count each call whose last try was refused, and whose client never said that it ended."""
        for flow, calls in list(self._calls.items()):
            for key, call in list(calls.items()):
                order, name = call.order, f"{flow}/{call.order.id}"
                if now >= call.waits_until + VERDICT_GRACE_NS:
                    calls.pop(key)
                    if (last := call.tally.refusal_of(name)) and last.submitted == order.submitted:
                        ticket = Ticket(name, order.receiver, order.terms, (), 1.0, last.app_id)
                        call.tally.gave_up(call.connection, ticket, last.answer.quote, now)
            if calls.is_empty:
                del self._calls[flow]

    def was_called_off(self, name: str, submitted: int | None) -> bool:
        """Whether a cancel has ended the call that made this try."""
        last = self._last_try_of(name)
        return bool(
            last and last.submitted == submitted and 0 < last.called_off_by <= last.connection.pongs
        )

    def may_try_again(self, name: str, refusal: Quote, now: int) -> bool:
        last = self._last_try_of(name)
        return last is not None and can_pass(refusal) and now < last.waits_until

    def _note(self, flow: str, name: str, cancel: _Cancel) -> None:
        cancels = self._cancels[flow]
        cancels.pop(name, None)
        cancels[name] = cancel
        if len(cancels) - (_FORGOTTEN in cancels) > MAX_OPEN_PER_APPLICATION:
            cancels[_FORGOTTEN] = cancels.pop(next(filter(None, cancels)))

    def _time_of(self, cancel: _Cancel, now: int) -> int:
        if cancel.is_recovered:
            cancel.at = min(cancel.at, now - (self._host.wall_ns() - cancel.wall_ns))
            cancel.is_recovered = False
        return cancel.at

    def _last_try_of(self, name: str) -> _Try | None:
        table = self._last_try.get(flow_of(name))
        return table.get(name) if table else None
