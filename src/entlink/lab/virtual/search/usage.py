"""Holds each link's usage to its applications' records, under wall clocks that jump."""

from collections import Counter
from collections.abc import Iterator
from random import Random

from entlink.lab.audit import records
from entlink.lab.audit.evidence.faults import STOPS_NODE
from entlink.lab.usage_check import Account, disagreements
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.case import Case
from entlink.lab.virtual.search.checks import Failure
from entlink.lab.virtual.search.strikes import LOSES_DISK, both_disks_lost
from entlink.model.names import ends_of, flow_of, link_name
from entlink.model.time import SECOND
from entlink.monitor.usage import ALL_HOURS, LinkState, LinkUsage, Use
from entlink.node.api.usage import page_of
from entlink.wire.usage import HOUR_NS, Amount, Figures, decode_page, encode_page

_ORDER_COLUMNS = Figures._fields.index("pairs")
_OF_ORDERS = slice(Figures._fields.index("held_us"))
"""The figures that records decide. An end's last hold times may still be on their way."""


def first_skew_ns(case: Case) -> int:
    """Far from the link's clock, no follower overrules its lead, and so every jump counts."""
    return 365 * 24 * HOUR_NS if case.seed % 4 else 0


def jump_wall_clocks(cluster: Cluster, case: Case) -> None:
    """A case lasts for seconds, so only this spreads its orders over hours and days."""
    rng = Random(f"wall clocks/{case.seed}")

    def jump(node: str, hours: int) -> None:
        cluster.nodes[node].skews_ns.append(hours * HOUR_NS)

    for request in case.requests:
        if rng.random() < 0.3:
            node = rng.choice((request.node, request.peer))
            cluster.at(request.at_s, jump, node, rng.choice((-30, -1, 1, 30)))


def usage_at(cluster: Cluster, node: str, link: str) -> LinkUsage:
    """What this end would tell `entlink usage`. No time passes."""
    end = next(found.end for core in cluster.nodes[node].cores if (found := core.links.get(link)))
    usage = LinkUsage(link, ALL_HOURS, node)
    day: int | None = ALL_HOURS.start
    while day is not None:
        page = page_of(end, day, ALL_HOURS.stop, is_hourly=True)
        usage.pages.append(decode_page(encode_page(page)))
        day = page.next_day
    return usage


def accounts_of(usage: LinkUsage) -> dict[Account, Figures]:
    totals = usage.amounts(lambda _: 0).items()
    return {(usage.link, flow, receiver): Figures(*each) for (_, flow, receiver), each in totals}


def usage_is_exact(case: Case, cluster: Cluster) -> Iterator[Failure]:
    """Figures that are called complete since the link's first start must be so after any fault."""
    lossy = []
    accounts: dict[Account, Figures] = {}
    for link in cluster.links:
        ends = [usage_at(cluster, node, link) for node in ends_of(link)]
        lead, follower = ((_of_orders(e), e.since_s, e.gaps, e.restarts) for e in ends)
        if lead != follower:
            yield Failure("usage_differs", f"{link} has {lead} and {follower}")
        if both_disks_lost(case.strikes, link):
            if ends[0].state != "complete" or _may_have_begun_anew(case, link):
                lossy.append(link)
        elif ends[0].state not in _sound_states(cluster, link):
            yield Failure("usage_incomplete", f"{link} is {ends[0].state}")
        accounts |= accounts_of(ends[0])
    for detail in disagreements(cluster.history, accounts, lossy):
        yield Failure("wrong_usage", detail)
    for link in lossy:
        for account, least in _on_every_disk(case, cluster, link).items():
            if (counted := sum(accounts.get(account, Figures())[:_ORDER_COLUMNS])) < least:
                detail = f"{account} has {counted} orders, though every disk had {least}"
                yield Failure("wrong_usage", detail)


def _on_every_disk(case: Case, cluster: Cluster, link: str) -> Counter[Account]:
    """The orders that were acknowledged before any of the link's old disks was copied."""
    faults = [strike.fault for strike in case.strikes]
    losses = [f for f in faults if f.action in LOSES_DISK and f.target in ends_of(link)]
    if {f.action for f in losses} != {"rollback"} or any(f.action == "unlink" for f in faults):
        return Counter()
    copied_at = cluster.start_ns + min(f.at_s - f.value for f in losses) * SECOND
    answers = (r for r in cluster.history if isinstance(r, records.Acknowledged))
    names = {answer.order for answer in answers if answer.t < copied_at}
    placed = {r.order: r for r in cluster.history if isinstance(r, records.Submitted)}
    orders = (r for name, r in placed.items() if name in names)
    return Counter(
        (link, flow_of(r.order), r.receiver) for r in orders if link_name(r.node, r.peer) == link
    )


def _sound_states(cluster: Cluster, link: str) -> set[LinkState]:
    """Figures are only `presumed` if both ends have restarted."""
    faults = (record for record in cluster.history if isinstance(record, records.Fault))
    restarted = {fault.target for fault in faults if fault.action in STOPS_NODE}
    have_both = "*" in restarted or restarted.issuperset(ends_of(link))
    return {"complete", "presumed"} if have_both else {"complete"}


def _may_have_begun_anew(case: Case, link: str) -> bool:
    """Whether both ends may have had empty disks, and not just old ones."""
    return both_disks_lost([s for s in case.strikes if s.fault.action != "rollback"], link)


def _of_orders(usage: LinkUsage) -> dict[Use, Amount]:
    amounts = {use: amount[_OF_ORDERS] for use, amount in usage.amounts().items()}
    return {use: amount for use, amount in amounts.items() if any(amount)}
