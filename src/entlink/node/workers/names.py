"""Keeps an order's ID unique across the links of all workers.

Before a worker places an order whose name others have marked, it *claims* the name, and asks them.
They answer from their own orders, so nothing has to be stored. Of two claims that meet, the lower
worker's wins.
"""

from collections import Counter
from dataclasses import dataclass, field
from functools import partial

from entlink.link.host import Host
from entlink.model.counts import count_down
from entlink.model.names import flow_of
from entlink.model.tickets import parse_ticket
from entlink.node.api.ordering import Ordering
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.workers.marks import NameMarks
from entlink.node.workers.messages import CheckName, NameChecked, Tell
from entlink.node.workers.switchboard import STALLED
from entlink.wire.client_messages import Order

MAX_CLAIMS = 16_384
"""So many of an application's claims may be unanswered. They outlast their connections."""


@dataclass(slots=True)
class _Claim:
    link: ServedLink
    unanswered: int
    is_taken: bool = False
    unchecked: set[str] = field(default_factory=set)


class ClaimingOrdering(Ordering):
    def __init__(
        self,
        links: NodeLinks,
        clients: Clients,
        host: Host,
        marks: NameMarks,
        worker: int,
        tell: Tell,
    ) -> None:
        super().__init__(links, clients)
        self._worker, self._marks = worker, marks
        self._link_of_request = host.link_of_request
        self._tell = tell
        self._claims: dict[str, _Claim] = {}
        self._counts: Counter[str] = Counter()  # of those, by `node/application`

    def place(
        self,
        name: str,
        link: ServedLink | None,
        connection: ClientConnection,
        request: Order,
        now: int,
        unchecked: tuple[str, ...] = (),
    ) -> None:
        claim = self._claims.get(name)
        if link and not claim and (others := self._whom_to_ask(name, connection, request)):
            if self._counts[connection.flow] >= MAX_CLAIMS:
                connection.reject(STALLED)
                return
            self._counts[connection.flow] += 1
            claim = self._claims[name] = _Claim(link, len(others))
            self._link_of_request[name] = link.end.link  # Other requests about the order now wait.
            for other in others:
                self._tell(other, CheckName(name))
        if claim and claim.link is link and claim.unanswered:
            self._links.parking.park(name, link.end, connection, request, now)
        elif claim and claim.is_taken and not claim.link.end.book.has(name):
            self.refuse_id(name, link or claim.link, connection, request, now)
        else:
            if claim:
                unchecked = tuple(sorted(claim.unchecked))
            super().place(name, link, connection, request, now, unchecked)

    def check(self, asker: int, question: CheckName, now: int) -> None:
        answer = partial(self._answer, asker, question)
        if not self._links.inquiries.claim(question.name, answer, now):
            answer(now)

    def _answer(self, asker: int, question: CheckName, _now: int) -> None:
        name, rival = question.name, self._claims.get(question.name)
        gives_way = rival is not None and asker < self._worker and not self._links.of_order(name)
        if rival and gives_way:
            rival.is_taken = True
        is_taken = self._has(name) and not gives_way
        self._tell(asker, NameChecked(name, is_taken, self._links.peers_that_may_have(name)))

    def checked(self, _worker: int, answer: NameChecked, now: int) -> None:
        claim = self._claims[name := answer.name]
        claim.is_taken |= answer.is_taken
        claim.unchecked |= answer.unchecked
        claim.unanswered -= 1
        if not claim.unanswered:
            del self._link_of_request[name]
            self._links.use(claim.link.end.link)
            self._links.parking.retry(claim.link.end, name, now)
            del self._claims[name]
            count_down(self._counts, flow_of(name))

    def _whom_to_ask(self, name: str, connection: ClientConnection, request: Order) -> list[int]:
        if parse_ticket(name):  # It names its peer, and so the one worker that can have it.
            return []
        self._marks.mark(name)
        is_fresh = request.new_id and connection.is_first_with(name, request.submitted)
        others = self._marks.others_with(name, may_be_old=not is_fresh)
        return others if others and not self._has(name) else []

    def _has(self, name: str) -> bool:
        return bool(self._links.asked_on(name) or self._links.of_order(name))
