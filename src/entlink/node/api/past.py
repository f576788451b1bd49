"""Passes applications' questions about their own past on to a record store.

The node says who asks. It keeps questions few and answers small, so that no order waits for them.
"""

from functools import partial

from msgspec import DecodeError, msgpack

from entlink.model.names import link_name
from entlink.model.time import NEVER, SECOND
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.recording.service import Recording
from entlink.wire import client_messages as client
from entlink.wire import queries
from entlink.wire.usage import HOUR_S

PAUSE_NS = SECOND // 10
"""An application's next question must wait so long after its last answer."""
MAX_ASKING = 16
"""So many applications may be asking, or in that pause."""

_Request = client.GetPastOrders | client.GetOwnUsage
_decode = msgpack.Decoder(queries.OrdersAnswer | queries.UsageAnswer | queries.Failure).decode


class Past:
    def __init__(self, recording: Recording, clients: Clients) -> None:
        self._recording = recording
        self._clients = clients
        self._free_at: dict[str, int] = {}  # by application

    def handle(self, connection: ClientConnection, request: _Request, now: int) -> None:
        self._free_at = {app: at for app, at in self._free_at.items() if at > now}
        if connection.app in self._free_at or len(self._free_at) >= MAX_ASKING:
            why = "an application may ask the store one question at a time, and ten a second"
            connection.send(client.Error("busy", why, request.ref))
            return
        self._free_at[connection.app] = NEVER
        body = msgpack.encode(self._question(connection.app, request))
        self._recording.ask(body, partial(self._answer, connection, request.ref), now)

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

    def _answer(self, connection: ClientConnection, ref: int, body: bytes | None, now: int) -> None:
        """A store's failure names its file or database, which is for operators alone."""
        self._free_at[connection.app] = now + PAUSE_NS
        try:
            answer = body and _decode(body)
        except DecodeError:
            answer = None
        match answer:
            case queries.OrdersAnswer(rows=rows, next=after):
                connection.send(client.PastOrders(ref, rows, after))
            case queries.UsageAnswer(links, usage, after):
                connection.send(client.OwnUsage(ref, usage, links, after))
            case queries.Failure(message, is_bad_question=True):
                connection.send(client.Error("invalid", message, ref))
            case _:
                why = "no record store answers now; orders go on, and are recorded later"
                connection.send(client.Error("no_store", why, ref))
