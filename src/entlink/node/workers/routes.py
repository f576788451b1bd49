"""Which workers each request of one connection is for."""

from collections.abc import Collection

from entlink.model.names import link_name, link_of, origin_of
from entlink.model.recent import Recent
from entlink.node.workers.division import Division
from entlink.wire import client_messages as client

REMEMBERED_ORDERS = 256
"""An `ack` of any other order of the client's own goes to every worker."""


class Routes:
    def __init__(self, node: str, division: Division) -> None:
        self._node = node
        self._division = division
        self._of_order = Recent[str, tuple[int, ...]](REMEMBERED_ORDERS)
        """The workers at which the client has placed or resumed each of its own orders."""

    def workers_for(self, request: client.Request, flow: str) -> Collection[int]:
        division = self._division
        match request:
            case client.Order(order_id, peer):
                return self._note(f"{flow}/{order_id}", peer)
            case client.Ack(name) | client.Cancel(name) | client.LookUp(name) if (
                origin := origin_of(name)
            ) != self._node:
                return (self._of_peer(origin),)
            case client.Ack(name, peer=None):
                return self._of_order.get(name) or division.workers
            case client.Release(pairs):
                return {division.worker_of(link) for link in {*map(link_of, pairs)}}
            case client.Resume(name, peer) if origin_of(name) == self._node:
                return self._note(name, peer)
            case client.Operate(actions):
                return (division.worker_of(link_of(actions[0].pair)),)
            case client.RunProgram():
                return (division.worker_of(self._node),)
            case client.LookUp() | client.Inspect():  # Their `peer` only singles one link out.
                return division.workers
        named: str | None = getattr(request, "peer", None)
        return (self._of_peer(named),) if named else division.workers

    def _of_peer(self, peer: str) -> int:
        return self._division.worker_of(link_name(self._node, peer))

    def _note(self, name: str, peer: str) -> tuple[int]:
        """An earlier worker is kept, as this request may be refused because that has the order."""
        worker = self._of_peer(peer)
        self._of_order.put(name, tuple({worker, *(self._of_order.get(name) or ())}), 0)
        return (worker,)
