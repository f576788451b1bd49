"""What a node would lose if it stopped, or left its disk behind, now.

Every planned departure asks here: a stop, a move, and the return to a former host.
"""

from collections.abc import Callable, Collection, Iterable, Iterator

from msgspec.structs import replace

from entlink.model.names import link_name
from entlink.runtime.config.network import Network
from entlink.wire.client_messages import LinkReport, Report

PAUSE_TAKES_S = 0.5
"""The last batches of paused orders are taken to have arrived after this long."""


def is_drained(report: Report, *, is_move: bool) -> bool:
    """Whether the node takes on nothing more that it could lose."""
    return report.draining and not (is_move and any(not end.is_paused for end in report.links))


def obstacles(report: Report, *, is_move: bool) -> list[str]:
    """What a drain waits for. A restart keeps the unsaved outcomes, and a move does not."""
    in_use = [
        f"{'an unknown number of' if count is None else count} {what} on the link to {link.peer}"
        for link in report.links
        for count, what in (
            (link.held_qubits - link.standing_qubits, "qubits held"),
            (link.stored_orders, "orders to finish"),
            (link.far_qubits, "qubits held at the other end"),
        )
        if count != 0
    ]
    books = [
        f"open ticket books on the link to {k.peer}" for k in report.links if k.has_ticket_books
    ]
    return in_use + unsaved_outcomes(report) + books if is_move else in_use


def standing_sets(report: Report) -> list[str]:
    """They go on coming until the drain skips them."""
    return [
        f"{count} qubits of standing orders on the link to {link.peer}"
        for link in report.links
        if (count := standing_qubits(link))
    ]


def standing_qubits(link: LinkReport) -> int:
    return max(link.standing_qubits, link.far_standing_qubits)


def unsaved_outcomes(report: Report) -> list[str]:
    """Outcomes are secret, so no other node ever has a copy."""
    return [
        f"{link.unsaved_outcomes} outcomes that no application has saved on the link to {link.peer}"
        + (f" (see {', '.join(link.unsaved_orders)})" if link.unsaved_orders else "")
        for link in (*report.links, *report.removed_links)
        if link.unsaved_outcomes
    ]


def without_ended_outcomes(report: Report) -> Report:
    """An application may never come back for an ended order, so an operator can give those up."""
    return _with_outcomes(report, lambda link: link.unsaved_outcomes - link.ended_outcomes)


def without_open_outcomes(report: Report) -> Report:
    """Until it is paused, an open order always has some that are unsaved."""
    return _with_outcomes(report, lambda link: link.ended_outcomes)


def _with_outcomes(report: Report, count: Callable[[LinkReport], int]) -> Report:
    def recounted(links: list[LinkReport]) -> list[LinkReport]:
        return [replace(link, unsaved_outcomes=count(link)) for link in links]

    links, removed_links = recounted(report.links), recounted(report.removed_links)
    return replace(report, links=links, removed_links=removed_links)


def unshared_records(
    network: Network, node: str, links: Iterable[LinkReport], others: Collection[str]
) -> Iterator[str]:
    """The orders and usage that no node which stays is known to have, if the `others` leave too."""
    for link in (link for link in links if link.kept_orders or link.has_usage):
        if why := why_unshared(network, link, others):
            kept = [f"{link.kept_orders:,} orders"] if link.kept_orders else []
            what = " and ".join(kept + ["the usage"] * link.has_usage)
            yield f"{node} would leave {what} of {link_name(node, link.peer)} behind, as {why}"


def why_unshared(network: Network, link: LinkReport, others: Collection[str]) -> str | None:
    """None if, by this end's word, the other end stays and has all of the link's history."""
    if link.peer not in network.nodes:
        return f"{link.peer} has left the network"
    if link.peer in others:
        return f"{link.peer} moves too"
    if link.copied_by != network.incarnation(link.peer).number:
        return f"{link.peer} is not known to have a copy"
    return None
