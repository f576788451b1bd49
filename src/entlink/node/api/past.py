"""Passes applications' questions about their own past on to a record store.

The node says who asks. It keeps questions few and answers small, so that no order waits for them.
"""

from functools import partial
from typing import NamedTuple

from msgspec import DecodeError, msgpack

from entlink.model.names import link_name
from entlink.model.time import NEVER, SECOND
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.recording.service import Recording
from entlink.wire import client_messages as client
from entlink.wire import queries
from entlink.wire.recording import Reply
from entlink.wire.usage import HOUR_S

PAUSE_NS = SECOND // 10
"""After an answer, an application waits so long for each that asks. So all share one rate."""
MAX_ASKING = 16
"""So many applications may be asking, or in that pause."""

_Request = client.GetPastOrders | client.GetOwnUsage
_decode = msgpack.Decoder(queries.OrdersAnswer | queries.UsageAnswer | queries.Failure).decode


class _Asked(NamedTuple):
    connection: ClientConnection
    ref: int
    body: bytes
    turn: int
    tries: int


class Past:
    def __init__(self, recording: Recording, clients: Clients) -> None:
        self._recording = recording
        self._clients = clients
        self._free_at: dict[str, int] = {}  # by application
        self._turn = 0
        """It grows when a store fails to answer, so that the next one is asked from then on."""

    def handle(self, connection: ClientConnection, request: _Request, now: int) -> None:
        self._free_at = {app: at for app, at in self._free_at.items() if at > now}
        if connection.app in self._free_at or len(self._free_at) >= MAX_ASKING:
            why = "each application may ask the store one question at a time, and all ten a second"
            connection.send(client.Error("busy", why, request.ref))
            return
        self._free_at[connection.app] = NEVER
        body = msgpack.encode(self._question(connection.app, request))
        self._ask(_Asked(connection, request.ref, body, self._turn, client.STORES_TRIED), now)

    def _ask(self, asked: _Asked, now: int) -> None:
        self._recording.ask(asked.body, partial(self._answer, asked), now, asked.turn)

    def _question(self, app: str, request: _Request) -> queries.Question:
        node, own = self._clients.config.name, self._clients.config.applications[app]
        of = queries.Selection(
            request.since_s // HOUR_S if request.since_s else queries.FIRST_HOUR,
            queries.END_HOUR if request.until_s is None else request.until_s // HOUR_S,
            links=(link_name(node, request.peer),) if request.peer else (),
            party=queries.Party(node, app, (own.first_id, own.id)),
        )
        if isinstance(request, client.GetOwnUsage):
            return queries.GetUsage(of, request.per, request.after, request.limit)
        return queries.ListOrders(of, (), request.newest_first, request.after, request.limit)

    def _answer(self, asked: _Asked, reply: Reply | None, now: int) -> None:
        """A store's failure names its file or database, which is for operators alone."""
        connection, ref = asked.connection, asked.ref
        try:
            answer = reply and reply.body and _decode(reply.body)
        except DecodeError:
            answer = None
        match answer:
            case queries.OrdersAnswer(rows=rows, next=after, doubts=doubts):
                connection.send(client.PastOrders(ref, rows, after, doubts))
            case queries.UsageAnswer(links, usage, after):
                connection.send(client.OwnUsage(ref, usage, links, after))
            case queries.Failure(message, is_bad_question=True):
                connection.send(client.Error("invalid", message, ref))
            case _ if asked.tries > 1:
                self._turn = asked.turn + 1
                self._ask(asked._replace(turn=self._turn, tries=asked.tries - 1), now)
                return
            case _ if reply and reply.is_busy:
                why = "the record stores have too many questions: ask again"
                connection.send(client.Error("busy", why, ref))
            case _:
                why = "no record store answers now; orders go on, and are recorded later"
                connection.send(client.Error("no_store", why, ref))
        self._free_at[connection.app] = now + PAUSE_NS * len(self._free_at)
