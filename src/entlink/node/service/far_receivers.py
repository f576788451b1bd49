"""Answers `get_receiver`, which only the receiver's own node can."""

import itertools

from entlink.link.end import End
from entlink.link.role import Handler
from entlink.model.delays import Lag
from entlink.model.names import order_name
from entlink.model.time import MS, SECOND
from entlink.node.clients import Clients, places_of
from entlink.node.connection import ClientConnection
from entlink.wire.channel import Pace
from entlink.wire.client_messages import Error, GetReceiver, Receiver
from entlink.wire.peer_messages import AskReceiver, OfReceiver

_PATIENCE_NS = SECOND
_MOST_PLACES = 2**31
_MAX_ASKED = 64
"""An application can have so many questions on their way over one link."""


class FarReceivers:
    def __init__(self, end: End, clients: Clients) -> None:
        self._end = end
        self._clients = clients
        self._numbers = itertools.count()
        self._asked: dict[int, tuple[ClientConnection, int]] = {}  # with the client's `ref`

    def handlers(self) -> dict[type, Handler]:
        return {AskReceiver: self._on_question, OfReceiver: self._on_answer}

    def ask(self, connection: ClientConnection, request: GetReceiver, now: int) -> None:
        if sum(each.app == connection.app for each, _ in self._asked.values()) >= _MAX_ASKED:
            connection.send(Error("busy", "too many questions await this peer", request.ref))
            return
        self._asked[number := next(self._numbers)] = connection, request.ref
        self._end.alarms[self._give_up, number] = now + _PATIENCE_NS
        question = AskReceiver(number, connection.app, request.receiver, request.id or "?")
        self._end.peer.send(question, Pace.URGENT)

    def _give_up(self, number: int, _: int) -> None:
        connection, ref = self._asked.pop(number)
        connection.send(Error("busy", f"node {self._end.config.peer} has not answered", ref))

    def _on_question(self, question: AskReceiver, _: int) -> None:
        order = order_name(self._end.config.peer, question.app, question.id)
        accepting = self._clients.accepting(question.receiver, order)
        places = min(sum(map(places_of, accepting)), _MOST_PLACES) if accepting else None
        lag = self._clients.lags.by_app.get(question.receiver, Lag())
        self._end.peer.send(OfReceiver(question.number, places, lag.taking.usual_ns), Pace.URGENT)

    def _on_answer(self, answer: OfReceiver, _: int) -> None:
        if answer.number in self._asked:
            connection, ref = self._asked.pop(answer.number)
            self._end.alarms.pop((self._give_up, answer.number), None)
            trip_ms = (self._end.peer.usual_rtt_ns + answer.taking_ns) / MS
            connection.send(Receiver(ref, answer.places, trip_ms * (answer.places is not None)))
