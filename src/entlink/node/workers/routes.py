"""Which workers each request of one connection is for."""

import re
from collections.abc import Collection
from functools import lru_cache

from entlink.model.names import link_name, link_of, origin_of
from entlink.model.recent import Recent
from entlink.model.tickets import parse_ticket
from entlink.node.workers.division import Division
from entlink.wire import client_messages as client

HELD_ORDERS = 8192
"""A connection's routes are kept for so many orders that await its verdict."""
REMEMBERED_ORDERS = 256
"""They are kept for so many more that it has decided or let go."""

_HOLDING = re.compile(
    rb'\{"type":"(?:acknowledged|status(?=[^\n]*"holding":true))","order":"([^"]+)"'
)


class Routes:
    """An `ack` need not name its link, and two links can have orders of one name.

    So it goes to the worker which last told the client that it holds the order. If none is known to
    have done so, it goes to every worker.
    """

    def __init__(self, node: str, division: Division) -> None:
        self.runner = division.worker_of(node)
        """The worker that runs every program, and passes on every question for the store."""
        self._node = node
        self._division = division
        self._held = Recent[str, tuple[int]](HELD_ORDERS)
        self._left = Recent[str, tuple[int]](REMEMBERED_ORDERS)

    def note_events(self, worker: int, lines: bytes) -> None:
        for name in _HOLDING.findall(lines):
            if origin_of(order := name.decode()) == self._node and not parse_ticket(order):
                self._held.put(order, (worker,), 0)

    def workers_for(self, request: client.Request) -> Collection[int]:
        division = self._division
        match request:
            case client.Order(_, peer) | client.Ack(peer=str(peer)) | client.Cancel(peer=str(peer)):
                return (self._of_peer(peer),)
            case client.Ack(name) | client.Cancel(name) | client.LookUp(name) if (
                origin := origin_of(name)
            ) != self._node:
                return (self._of_peer(origin),)
            case client.Ack(name) | client.LookUp(name) if ticket := parse_ticket(name):
                return (self._of_peer(ticket.peer),)
            case client.Ack(name, peer=None):
                return self._held.get(name) or self._left.get(name) or division.workers
            case client.Release(pairs):
                return {division.worker_of(link) for link in {*map(link_of, pairs)}}
            case client.Verdict(name) | client.LetGo(name):
                if route := self._held.pop(name):
                    self._left.put(name, route, 0)
            case client.Operate(actions):
                return (division.worker_of(link_of(actions[0].pair)),)
            case client.RunProgram() | client.GetPastOrders() | client.GetOwnUsage():
                return (self.runner,)
            case client.LookUp() | client.Inspect():  # Their `peer` only singles one link out.
                return division.workers
        named: str | None = getattr(request, "peer", None)
        return (self._of_peer(named),) if named else division.workers

    def _of_peer(self, peer: str) -> int:
        return _worker_of_peer(self._division, self._node, peer)


@lru_cache(maxsize=2048)
def _worker_of_peer(division: Division, node: str, peer: str) -> int:
    return division.worker_of(link_name(node, peer))
