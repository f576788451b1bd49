"""Compares a link's usage with what its applications recorded themselves.

Their records fix most figures exactly. Where a fault has kept an application from knowing how an
order ended, or whether it was admitted, they allow a range.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from entlink.lab.audit import records
from entlink.lab.audit.evidence.faults import STOPS_NODE, removes_link
from entlink.lab.audit.promises.tickets import IN_DOUBT
from entlink.model.names import flow_of, link_name, origin_of
from entlink.model.refusals import GIVEN_UP
from entlink.wire.usage import Figures

Account = tuple[str, str, str]
"""A link, a requester as `node/application`, and a receiver."""
_OUTCOMES = "fulfilled", "failed", "unconfirmed"


@dataclass(slots=True)
class _Order:
    placed: records.Submitted | None = None
    is_admitted: bool = False
    is_refused: bool = False
    is_refusal_recorded: bool = False
    """False if the lead may have admitted the order, and failed it for another reason."""
    is_cut_short: bool = False
    """Its link was removed while it awaited its answer, so a refusal may be on no disk."""
    is_given_up: bool = False
    """It failed for a reason that a refusal can have too."""
    was_in_doubt: bool = False
    """Its ticket was, so it has no row unless its holder has restored it."""
    holder_says: str = ""
    nodes_say: str = ""
    """The last outcome that a look-up or the receiver was told."""
    pairs: defaultdict[str, set[tuple[str, int]]] = field(default_factory=lambda: defaultdict(set))
    """By node, the pairs that its application was handed."""

    def outcomes(self, *, is_holder_lost: bool, has_node_restarted: bool) -> set[str]:
        """The ways in which the order may be counted. "" stands for not at all."""
        if self.is_refused:
            is_unsure = is_holder_lost or self.is_cut_short or not self.is_refusal_recorded
            return {"", "failed_or_refused", "unconfirmed"} if is_unsure else {""}
        known = self._outcomes_if_not_refused(is_holder_lost)
        if "failed" in known and self.holder_says and not (self.is_admitted or is_holder_lost):
            return known - {"failed"} | {"failed_or_refused"}  # It has said that it got no answer.
        is_unsure = has_node_restarted or self.is_given_up or not self.is_admitted
        return {*known, "failed_or_refused"} if is_unsure and "failed" in known else known

    def may_lack_row(self, is_holder_lost: bool) -> bool:
        return self.was_in_doubt and is_holder_lost and self.nodes_say in ("", "unconfirmed")

    def _outcomes_if_not_refused(self, is_holder_lost: bool) -> set[str]:
        if self.nodes_say in ("fulfilled", "failed"):
            return {self.nodes_say} if self.is_admitted else {self.nodes_say, ""}
        known = {self.holder_says} if self.holder_says else {*_OUTCOMES}
        if self.nodes_say or is_holder_lost:
            known.add("unconfirmed")
        return known if self.is_admitted and not self.may_lack_row(is_holder_lost) else {*known, ""}


def disagreements(
    history: Iterable[records.HistoryRecord],
    usage: Mapping[Account, Figures],
    lossy_links: Iterable[str] = (),
) -> Iterator[str]:
    """Call once every order is over. The `lossy_links` may count too little, but not too much."""
    least, most = _bounds(history)
    for account in sorted({*most, *usage}):
        figures = usage.get(account, Figures())
        low, high = least[account], most[account]
        counted = figures._asdict() | {"orders": sum(figures[:5])}
        is_lossy = account[0] in lossy_links
        checked = ("orders", "fulfilled", "pairs", "booked_us")
        for name in checked if is_lossy else (*checked, *Figures._fields[1:5]):
            if not (0 if is_lossy else low[name]) <= counted[name] <= high[name]:
                yield f"{account}: {name} is {counted[name]}, not {low[name]} to {high[name]}"
        if not is_lossy and figures.pairs + figures.pairs_in_doubt < low["shared"]:
            yield f"{account}: both applications had {low['shared']} pairs, against {figures}"
        if not is_lossy and min(figures) < 0:
            yield f"{account}: {figures} has a negative figure"


def _bounds(
    history: Iterable[records.HistoryRecord],
) -> tuple[defaultdict[Account, Counter[str]], defaultdict[Account, Counter[str]]]:
    least, most = (defaultdict[Account, Counter[str]](Counter) for _ in range(2))
    orders, lost_clients, restarted = _read(history)
    for name, order in orders.items():
        if (placed := order.placed) is None:
            continue
        account = link_name(placed.node, placed.peer), flow_of(name), placed.receiver
        is_lost, terms = flow_of(name) in lost_clients, placed.terms
        has_restarted = not restarted.isdisjoint((placed.node, "*"))
        outcomes = order.outcomes(is_holder_lost=is_lost, has_node_restarted=has_restarted)
        pairs = len(order.pairs[placed.node] & order.pairs[placed.peer])
        pair_us = 2 * round(terms.hold_ms * 1000) if terms.mode == "keep" else 0
        most[account].update(outcomes, pairs=pairs, booked_us=pairs * pair_us)
        most[account]["orders"] += outcomes != {""}
        least[account]["shared"] += 0 if order.may_lack_row(is_lost) else pairs
        least[account]["orders"] += "" not in outcomes
        if len(outcomes) == 1:
            least[account].update(outcomes)
        if outcomes == {"fulfilled"} and not terms.periods:
            least[account].update(pairs=terms.pairs, booked_us=terms.pairs * pair_us)
    return least, most


def in_doubt_by(record: records.HistoryRecord) -> Iterable[str]:
    """The tickets of which an application has just been told that they are in doubt."""
    if isinstance(record, records.Outcome | records.LookedUp) and record.reason == IN_DOUBT:
        return [record.order]
    return record.orders if isinstance(record, records.TicketsInDoubt) else ()


def _read(history: Iterable[records.HistoryRecord]) -> tuple[dict[str, _Order], set[str], set[str]]:
    """Each order by its name, the applications that have lost a client, and the restarted nodes."""
    orders, lost_clients, restarted = defaultdict[str, _Order](_Order), set[str](), set[str]()
    for record in history:
        if isinstance(record, records.Outcome | records.LookedUp) and record.reason in GIVEN_UP:
            orders[record.order].is_given_up = True
        for name in in_doubt_by(record):
            orders[name].was_in_doubt = True
        match record:
            case records.Fault() if record.action in STOPS_NODE:
                restarted.add(record.target)
            case records.Fault() if removes_link(record):  # That reopens the link, like a restart.
                restarted.update(ends := {*record.target.split(">")})
                for order in orders.values():
                    if order.placed and {order.placed.node, order.placed.peer} == ends:
                        order.is_cut_short |= not order.is_refused
            case records.Killed():
                lost_clients.add(f"{record.node}/{record.app}")
            case records.Submitted():
                order = orders[record.order]  # A refused ID can be placed again.
                order.placed, order.is_refused, order.is_refusal_recorded = record, False, False
            case records.Refused():
                order = orders[record.order]
                order.is_refused = True
                order.is_refusal_recorded |= not (order.nodes_say or record.reason in GIVEN_UP)
            case records.Acknowledged():
                orders[record.order].is_admitted = True
            case records.Stored() | records.Measured():
                handed = ((record.prefix, seq) for seq in record.seqs)
                orders[record.order].pairs[record.node].update(handed)
            case records.Outcome() if record.node == origin_of(record.order):
                orders[record.order].holder_says = record.state
            case records.Outcome() | records.LookedUp() if record.state in _OUTCOMES:
                orders[record.order].nodes_say = record.state
                orders[record.order].is_refusal_recorded = record.reason in GIVEN_UP
    return orders, lost_clients, restarted
