"""Takes each request of a hub's client to the worker that it concerns.

The front keeps no record of orders. Where only an order's name is given, or its ID may be in use on
another link, it asks the workers. Later requests about that order wait, and so stay in sequence.
"""

from dataclasses import dataclass
from typing import NamedTuple, assert_never

from entlink.hub import messages
from entlink.hub.guests import Guest
from entlink.hub.messages import ToWorker
from entlink.hub.shares import worker_of
from entlink.model.names import link_name, link_of, order_name, origin_of
from entlink.model.orders import Reason
from entlink.node.limits import MAX_PARKED
from entlink.node.refusals import refusal
from entlink.wire import client_messages as client

_Sought = client.Order | client.Cancel | client.LookUp
_AboutOrder = _Sought | client.Ack | client.Resume | client.Verdict


class _Held(NamedTuple):
    guest: Guest
    request: _AboutOrder
    line: bytes


@dataclass(slots=True)
class _Search:
    held: list[_Held]
    """The request that needs it, and those that came since."""
    awaited: int
    found_at: int | None = None
    unreadable: bool = False


class Router:
    def __init__(self, node: str, outboxes: list[list[ToWorker]]) -> None:
        self._node = node
        self._outboxes = outboxes
        self._searches: dict[str, _Search] = {}

    def route(self, guest: Guest, request: client.Request, line: bytes) -> None:
        match request:
            case client.Order():
                name = order_name(self._node, guest.connection.app, request.id)
                self._route_about(name, _Held(guest, request, line))
            case (
                client.Ack() | client.Verdict() | client.Resume() | client.Cancel()
                | client.LookUp()
            ):  # fmt: skip
                self._route_about(request.order, _Held(guest, request, line))
            case client.Release():
                for worker in {self._worker_of(link) for link in set(map(link_of, request.pairs))}:
                    guest.tell(worker, line)
            case client.Operate():
                guest.tell(self._worker_of(link_of(request.actions[0].pair)), line)
            case client.GetQuote():
                guest.tell(self._worker_for(request.peer), line)
            case client.Pong():
                guest.pong(line)
            case client.Accept() | client.Drain():
                guest.ask_all(request.ref, line, first_suffices=True)
            case client.GetLinks() | client.Inspect():
                guest.ask_all(request.ref, line)
            case client.Hello():
                guest.tell(0, line)  # which rejects a second one
            case _:
                assert_never(request)

    def sought(self, worker: int, answer: messages.Sought) -> list[Guest]:
        """Returns those whose requests have now gone on."""
        search = self._searches[answer.order]
        search.awaited -= 1
        if answer.found:
            search.found_at = worker
        search.unreadable |= answer.found is None
        if search.awaited:
            return []
        del self._searches[answer.order]
        for held in search.held:
            held.guest.connection.parked -= 1
            if held.guest.connection.closed:
                continue
            if held is search.held[0]:
                self._conclude(answer.order, held, search)
            else:
                self._route_about(answer.order, held)
        return [held.guest for held in search.held]

    def _route_about(self, name: str, held: _Held) -> None:
        guest, request, line = held
        if search := self._searches.get(name):
            self._hold(search, held)
        elif isinstance(request, client.Resume | client.Verdict):
            guest.sources.pop(name, None)
            guest.tell(self._worker_for(request.peer), line)
        elif (origin := origin_of(name)) != self._node:
            guest.tell(self._worker_for(origin), line)
        elif not isinstance(request, client.Ack):
            self._seek(name, held)
        elif name in guest.sources:
            guest.tell(guest.sources[name], line)
        else:
            guest.tell_all(line)  # the others ignore it

    def _seek(self, name: str, held: _Held) -> None:
        """An order's own worker is not asked: it deals with a retry, or a reuse on its links."""
        own = self._worker_for(held.request.peer) if isinstance(held.request, client.Order) else -1
        asked = [outbox for worker, outbox in enumerate(self._outboxes) if worker != own]
        question = messages.Seek(name)
        for outbox in asked:
            outbox.append(question)
        self._searches[name] = _Search([], len(asked))
        self._hold(self._searches[name], held)

    def _hold(self, search: _Search, held: _Held) -> None:
        search.held.append(held)
        connection = held.guest.connection
        connection.parked += 1
        if connection.parked > MAX_PARKED:
            connection.reject(client.Error("busy", f"over {MAX_PARKED} requests are waiting"))

    def _conclude(self, name: str, held: _Held, search: _Search) -> None:
        guest, request, line = held
        if isinstance(request, client.Order):
            if search.found_at is not None:
                guest.connection.send(client.Refused(name, refusal(Reason.ID_IN_USE)))
            elif search.unreadable:
                guest.connection.reject(client.Error("busy", "the disk cannot be read"))
            else:
                guest.tell(self._worker_for(request.peer), line)
        elif search.found_at is not None:
            guest.tell(search.found_at, line)
        elif isinstance(request, client.Cancel | client.LookUp):
            guest.ask_all(request.ref, line)

    def _worker_for(self, peer: str) -> int:
        """For a link that does not exist, some worker that will say so."""
        return self._worker_of(link_name(self._node, peer))

    def _worker_of(self, link: str) -> int:
        return worker_of(link, len(self._outboxes))
