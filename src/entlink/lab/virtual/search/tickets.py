"""Places a case's short orders, and asks about their tickets and the unused ones after them."""

from collections.abc import Container, Iterable, Iterator

from entlink.client.questions import MAX_QUESTIONS
from entlink.lab.audit import records
from entlink.lab.audit.promises.tickets import IN_DOUBT, TICKET_ID
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.usage_check import in_doubt_by
from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.bills import Bill
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.case import Case, CaseOrder
from entlink.lab.virtual.search.checks import SETTLE_S, Failure
from entlink.lab.virtual.search.strikes import both_disks_lost
from entlink.lab.virtual.station import WALL_CLOCK_NS
from entlink.model.names import MADE_UP, ends_of, link_name, links_at, origin_of
from entlink.model.time import SECOND

_ASKS_AFTER_S = 0.05, 0.5
"""Since the end of each fault."""
_REPEATS_ONE_IN, _ANSWER_S = 3, 0.2
_SERVED = records.Acknowledged, records.Stored


class TicketChecks:
    def __init__(self, case: Case, cluster: Cluster) -> None:
        self._cluster = cluster
        self._case = case
        self._placed: dict[str, CaseOrder] = {}
        for request in case.short_orders:
            requester = cluster.app(request.node, request.app)
            cluster.at(request.at_s, requester.post, self._place, request)
        for strike in case.strikes if case.short_orders else ():
            for after_s in _ASKS_AFTER_S:
                cluster.at(strike.fault.until_s + after_s, self._look_up)

    def look_up_at_last(self) -> None:
        """By then every client that lives has returned. The audit judges the answers."""
        if self._placed:
            self._cluster.run(SETTLE_S)
            self._look_up()
            self._cluster.run(1)

    def repeat(self) -> Iterator[Failure]:
        """A faulty client with the holder's name calls each ID new, on every link of its node."""
        cluster, seen = self._cluster, list[HistoryRecord]()
        served = {each.order for each in cluster.history if isinstance(each, _SERVED)}
        names = sorted(served & self._placed.keys())
        doubted = {name for each in cluster.history for name in in_doubt_by(each)}
        for name in sorted({*names[::_REPEATS_ONE_IN], *doubted.intersection(names)}):
            request, id = self._placed[name], name.rpartition("/")[2]
            is_lost = both_disks_lost(self._case.strikes, link_name(request.node, request.peer))
            if is_lost or cluster.now_s + SETTLE_S > request.at_s + self._case.retention_s:
                continue
            holder = cluster.app(request.node, request.app)
            ends = {end for link in links_at(request.node, cluster.links) for end in ends_of(link)}
            for peer in sorted(ends - {request.node}):
                twin = holder.second_client(seen.append, client_id=id.partition(MADE_UP)[0])
                cluster.run(_ANSWER_S)
                twin.session.place(peer, request.app, request.terms, twin.now(), id=id, new_id=True)
                twin.nudge()
                cluster.run(_ANSWER_S)
                twin.kill()
        for name in sorted({each.order for each in seen if isinstance(each, _SERVED)}):
            yield Failure("second_order", f"a repeat of {name} was served")

    def _place(self, request: CaseOrder) -> None:
        requester = self._cluster.app(request.node, request.app)
        if not requester.session.closed:
            order = requester.player.place(request.peer, request.terms, is_made_up=True)
            self._placed[order.name] = request

    def _look_up(self) -> None:
        """The next ID after each is unused, unless it is one of them too."""
        names = {_next_id(name): request for name, request in self._placed.items()} | self._placed
        for name, request in names.items():
            for node in request.node, request.peer:
                asker = self._cluster.app(node, request.app)
                asker.post(self._ask, asker, name)

    def _ask(self, asker: ApplicationProcess, name: str) -> None:
        if not asker.session.closed and asker.player.unanswered < MAX_QUESTIONS // 2:
            asker.player.look_up(name)


def _next_id(name: str) -> str:
    form = TICKET_ID.fullmatch(name)
    assert form, f"{name} is not in the form of a ticket"
    return f"{name[: form.start('number')]}{int(form['number']) + 1}"


def wrong_bills(
    history: Iterable[HistoryRecord],
    found: Bill,
    lost_disks: Container[str] = (),
    *,
    has_true_times: bool,
) -> Iterator[tuple[str, str]]:
    """A ticket is in doubt if that is the last that its own node has said of it.

    On the links that have `lost_disks` at both ends, the store may have an order that they lack.
    Old disks may also have taken an order before it came into doubt. Its time is then `presumed`,
    and the doubt's gap comes later.
    """
    forgotten = set[str]()
    placed, acknowledged, in_doubt = dict[str, records.Submitted](), set[str](), dict[str, bool]()
    for record in history:
        if isinstance(record, records.Submitted):
            placed.setdefault(record.order, record)
        elif isinstance(record, records.Acknowledged):
            acknowledged.add(record.order)
        elif isinstance(record, records.LookedUp) and record.node == origin_of(record.order):
            in_doubt[record.order] = record.reason == IN_DOUBT
            if record.state == "unknown" and record.order in acknowledged:
                forgotten.add(record.order)
    for row in (row for row in found.orders if TICKET_ID.fullmatch(row.order)):
        if row.order not in placed:
            yield "unused_ticket_billed", str(row)
        elif row.billed and in_doubt.get(row.order) and row.link not in lost_disks:
            yield "billed_in_doubt", str(row)
    for order in (placed[name] for name in sorted(acknowledged) if in_doubt.get(name)):
        known = found.links.get(link_name(order.node, order.peer))
        at_s = (WALL_CLOCK_NS + order.t) / SECOND
        until_s = at_s + order.terms.deadline_ms / 1000
        if not (has_true_times and known):
            continue
        named = [(a, b) for a, b in known.gaps if at_s < b]
        if named and known.link in lost_disks and order.order in forgotten:
            named += known.presumed
        if not any(a <= until_s and at_s < b for a, b in named):
            yield "unnamed_gap", f"{order.order} is in doubt, in {known}"
