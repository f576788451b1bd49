"""Takes each request of a hub's client to the worker that it concerns.

The front keeps no record of orders. Where only an order's name is given, or its ID may be in use on
another link, it asks the workers. The same application's later requests about that order wait, and
so stay in sequence.
"""

import itertools
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple, assert_never

from entlink.hub import messages
from entlink.hub.guests import Guest
from entlink.hub.messages import ToWorker
from entlink.hub.shares import worker_of
from entlink.model.names import link_name, link_of, order_name, origin_of
from entlink.model.orders import Reason
from entlink.node.refusals import refusal
from entlink.wire import client_messages as client

_AboutOrder = (
    client.Order | client.Cancel | client.LookUp | client.Ack | client.Resume | client.Verdict
)


class _Call(NamedTuple):
    guest: Guest
    request: _AboutOrder
    line: bytes


@dataclass(slots=True)
class _Search:
    name: str
    call: _Call
    awaited: int
    later: deque[_Call] = field(default_factory=deque)
    unreadable: bool = False


class Router:
    def __init__(self, node: str, outboxes: list[list[ToWorker]]) -> None:
        self._node = node
        self._outboxes = outboxes
        self._numbers = itertools.count()
        self._searches: dict[int, _Search] = {}
        self._by_subject: dict[tuple[str, str], _Search] = {}  # who asks, and the order's name

    def route(self, guest: Guest, request: client.Request, line: bytes) -> None:
        match request:
            case client.Order():
                name = order_name(self._node, guest.connection.app, request.id)
                self._route_about(name, _Call(guest, request, line))
            case (
                client.Ack() | client.Verdict() | client.Resume() | client.Cancel()
                | client.LookUp()
            ):  # fmt: skip
                self._route_about(request.order, _Call(guest, request, line))
            case client.Release():
                for worker in {self._worker_of(link) for link in set(map(link_of, request.pairs))}:
                    guest.tell(worker, line)
            case client.Operate():
                guest.tell(self._worker_of(link_of(request.actions[0].pair)), line)
            case client.GetQuote() | client.GetOrders():
                guest.tell(self._worker_for(request.peer), line)
            case client.Pong():
                guest.pong(line)
            case client.Accept():
                guest.ask_all(request.ref, line, first_suffices=True)
            case client.GetLinks() | client.Inspect() | client.Drain():
                guest.ask_all(request.ref, line)
            case client.Hello():
                guest.tell(0, line)  # which rejects a second one
            case _:
                assert_never(request)

    def sought(self, worker: int, answer: messages.Sought) -> None:
        if (search := self._searches.get(answer.search)) is None:
            return  # another worker had it
        search.awaited -= 1
        search.unreadable |= answer.found is None
        if search.awaited and not answer.found:
            return
        subject = search.call.guest.connection.app, search.name
        del self._searches[answer.search], self._by_subject[subject]
        self._conclude(search, worker if answer.found else None)
        search.call.guest.release()
        while search.later and subject not in self._by_subject:
            call = search.later.popleft()
            self._route_about(search.name, call)
            call.guest.release()
        if search.later:
            self._by_subject[subject].later = search.later

    def _route_about(self, name: str, call: _Call) -> None:
        guest, request, line = call
        if search := self._by_subject.get((guest.connection.app, name)):
            guest.hold()
            search.later.append(call)
        elif isinstance(request, client.Resume | client.Verdict):
            guest.sources.pop(name, None)
            guest.tell(self._worker_for(request.peer), line)
        elif (origin := origin_of(name)) != self._node:
            guest.tell(self._worker_for(origin), line)
        elif not isinstance(request, client.Ack):
            self._seek(name, call)
        elif name in guest.sources:
            guest.tell(guest.sources[name], line)
        else:
            guest.tell_all(line)  # the others ignore it

    def _seek(self, name: str, call: _Call) -> None:
        """An order's own worker is not asked: it deals with a retry, or a reuse on its links."""
        own = self._worker_for(call.request.peer) if isinstance(call.request, client.Order) else -1
        asked = [outbox for worker, outbox in enumerate(self._outboxes) if worker != own]
        question = messages.Seek(next(self._numbers), name)
        for outbox in asked:
            outbox.append(question)
        call.guest.hold()
        search = self._searches[question.search] = _Search(name, call, len(asked))
        self._by_subject[call.guest.connection.app, name] = search

    def _conclude(self, search: _Search, found_at: int | None) -> None:
        guest, request, line = search.call
        if isinstance(request, client.Order):
            if found_at is not None:
                guest.connection.send(client.Refused(search.name, refusal(Reason.ID_IN_USE)))
            elif search.unreadable:
                guest.connection.reject(client.Error("busy", "the disk cannot be read"))
            else:
                guest.tell(self._worker_for(request.peer), line)
        elif found_at is not None:
            guest.tell(found_at, line)
        elif isinstance(request, client.Cancel | client.LookUp):
            guest.ask_all(request.ref, line)

    def _worker_for(self, peer: str) -> int:
        """For a link that does not exist, some worker that will say so."""
        return self._worker_of(link_name(self._node, peer))

    def _worker_of(self, link: str) -> int:
        return worker_of(link, len(self._outboxes))
