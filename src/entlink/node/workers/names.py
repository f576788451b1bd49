"""Keeps an order's ID unique across the links of all workers.

Before a worker places an order whose ID may have been used, it *claims* the name and asks the
others. They answer from their own orders, so nothing has to be stored or rebuilt. Of two claims
that meet, the lower worker's wins.
"""

from dataclasses import dataclass

from entlink.link.host import Host
from entlink.model.orders import Reason
from entlink.model.refusals import refusal
from entlink.node.api.ordering import Ordering
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.workers.messages import CheckNames, NamesChecked, Tell
from entlink.node.workers.share import Share
from entlink.wire.client_messages import Order, Refused


@dataclass(slots=True)
class _Claim:
    link: ServedLink
    unanswered: int
    is_taken: bool = False


class ClaimingOrdering(Ordering):
    def __init__(
        self, links: NodeLinks, clients: Clients, host: Host, share: Share, tell: Tell
    ) -> None:
        super().__init__(links, clients)
        self.unasked: list[str] = []
        self.slots: dict[int, int] = {}
        """Each connection's slot on the board, by its number."""
        self._worker, self._others, self._board = share.worker, share.others, share.board
        self._link_of_request = host.link_of_request
        self._tell = tell
        self._claims: dict[str, _Claim] = {}

    def place(
        self,
        name: str,
        link: ServedLink | None,
        connection: ClientConnection,
        request: Order,
        now: int,
    ) -> None:
        claim = self._claims.get(name)
        if link and not claim and self._may_be_used_elsewhere(name, connection, request):
            claim = self._claims[name] = _Claim(link, len(self._others))
            self._link_of_request[name] = link.end.link  # Other requests about the order now wait.
            self.unasked.append(name)
        if claim and claim.link is link and claim.unanswered:
            self._links.parking.park(name, link.end, connection, request, now)
        elif claim and claim.is_taken and not claim.link.end.book.has(name):
            connection.send(Refused(name, refusal(Reason.ID_IN_USE)))
        else:
            super().place(name, link, connection, request, now)

    def ask(self) -> None:
        """The claims of one turn share a message."""
        question, self.unasked = CheckNames(self.unasked), []
        for other in self._others:
            self._tell(other, question)

    def check(self, asker: int, question: CheckNames, _now: int) -> None:
        taken = []
        for name in question.names:
            rival = self._claims.get(name)
            if rival and asker < self._worker and not self._links.of_order(name):
                rival.is_taken = True
            elif self._has(name):
                taken.append(name)
        self._tell(asker, NamesChecked(question.names, taken))

    def checked(self, _worker: int, answer: NamesChecked, now: int) -> None:
        for name in answer.taken:
            self._claims[name].is_taken = True
        for name in answer.names:
            claim = self._claims[name]
            claim.unanswered -= 1
            if not claim.unanswered:
                del self._link_of_request[name]
                self._links.use(claim.link.end.link)
                self._links.parking.retry(claim.link.end, name, now)
                del self._claims[name]

    def _may_be_used_elsewhere(
        self, name: str, connection: ClientConnection, request: Order
    ) -> bool:
        may_repeat = self._board.may_repeat_ids(self.slots[connection.number])
        is_new = connection.is_first_with(name, request.submitted) and not may_repeat
        return not (is_new or self._has(name))

    def _has(self, name: str) -> bool:
        return bool(self._links.asked_on(name) or self._links.of_order(name))
