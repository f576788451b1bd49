"""Finds the nodes that must go back to their former host, as links wait for the disks there.

Such a disk counts again only on links that its successor has never served. That holds for a link
which has waited in the successor's first process, or whose ends were taken over together. Only a
vouch can end that wait, and the return is added only if there has been no new version. The host
reports those links, in case it is lost too, or restarts.
"""

import logging
import time
from collections.abc import Iterable, Mapping
from functools import partial

from msgspec.structs import replace

from entlink.model.names import link_name
from entlink.runtime import leaving
from entlink.runtime.config.board import HostReport
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.linux import now_ns
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.desk import Question
from entlink.runtime.takeover import local_nodes, rules
from entlink.runtime.takeover.errands import Errand
from entlink.wire.client_messages import LinkReport, Report

ASK_EVERY_S = 1.0
DRAIN_FOR_S = 20
"""The node then leaves though qubits are held, but it stays for any outcomes that are unsaved."""
RETRY_AFTER_S = 300
"""It serves for this long before it is drained again, unless those outcomes are saved sooner."""

log = logging.getLogger(__name__)


def has_nothing_to_lose(report: Report) -> bool:
    return not leaving.obstacles(_of_this_stay(report), is_move=True)


def _of_this_stay(report: Report) -> Report:
    """A link that has not served here may have orders of an earlier stay, which no drain ends."""
    return replace(
        report,
        links=[link for link in report.links if not link.awaits_operator],
        removed_links=[link for link in report.removed_links if link.has_whole_history],
    )


def _of_all_links(report: Report) -> list[LinkReport]:
    return report.links + _of_this_stay(report).removed_links


class Returns:
    def __init__(self, layout: Layout, host: str) -> None:
        self._layout, self._host = layout, host
        self._errand = Errand(ASK_EVERY_S)
        self._ready: tuple[Revision, dict[str, list[str]]] = Revision(), {}
        self.seen_at = 0
        """The nodes that are `ready` were drained at some later time."""
        self._staying: dict[str, int] = {}
        """The incarnation of each node that has no reason to return, or no right."""
        self._waited: dict[str, tuple[int, set[str]]] = {}
        """By node, an incarnation and the links that have waited in its first process."""
        self._leaving: dict[str, float] = {}
        """Since when each node is being drained."""
        self._put_off: dict[str, float] = {}
        """When each node last had to stay for what only its disk has."""

    def ready(self, network: Network, homes: Mapping[str, set[str]]) -> dict[str, list[str]]:
        """The nodes that can leave this version now, each with the links that wait for it."""
        homes = {
            n: at
            for n, at in homes.items()
            if self._staying.get(n) != network.incarnation(n).number
        }
        if homes or self._leaving:
            self._errand.start_if_due(partial(self._review, network, homes))
        revision, ready = self._ready
        nodes = ready.keys() & homes.keys() if revision == network.revision else ()
        return {
            n: links for n in nodes if (links := rules.homeward(network, n, ready[n], homes[n]))
        }

    def unserved(self, network: Network) -> dict[str, list[str]]:
        return {
            node: sorted(links)
            for node, (number, links) in self._waited.items()
            if links and number == network.incarnation(node).number
        }

    def recall(self, last: HostReport | None) -> None:
        """Take on what an earlier warden of this host has reported."""
        for node, links in last.unserved.items() if last else ():
            if last and node not in self._waited:
                self._waited = self._waited | {node: (last.incarnations.get(node, 0), {*links})}

    def _review(self, network: Network, homes: Mapping[str, set[str]]) -> None:
        seen_at, reports = now_ns(), self._inspect(network, homes)
        supervisor = locks.supervisor_name(self._host)
        if (answer := desk.ask(self._layout, supervisor, Question("report"), 5)) is None:
            return
        waiting = {}
        for report in reports:
            node = report.node
            if is_first := node in answer.first_runs:
                self._note_waits(network, report)
            unserved = {*self.unserved(network).get(node, ()), *network.arrivals[node].unserved}
            if not (is_first or unserved) or all(end.has_whole_history for end in report.links):
                if node in answer.started:
                    self._staying[node] = network.incarnation(node).number
                continue
            links = rules.waiting_links(network, node, report.links)
            if not (is_first or unserved.issuperset(links)):
                continue
            is_expected = links and rules.homeward(network, node, links, homes[node])
            if is_expected and self._may_leave(network, report):
                waiting[node] = report
                self._leaving.setdefault(node, time.monotonic())
        self._call_off(network, self._leaving.keys() - waiting.keys())
        idle = {n: _of_all_links(report) for n, report in waiting.items() if self._is_idle(report)}
        self._inspect(
            network, waiting.keys() - idle.keys(), lambda client: client.drain(until="restarted")
        )
        self._ready = network.revision, rules.returning(network, idle)
        self.seen_at = seen_at

    def _note_waits(self, network: Network, report: Report) -> None:
        node, number = report.node, network.incarnation(report.node).number
        links = {
            link_name(node, end.peer)
            for end in report.links
            if end.awaits_operator and end.incarnation == number and not end.is_copying_archive
        }
        links.update(self.unserved(network).get(node, ()))
        self._waited = self._waited | {node: (number, links)}  # The warden's loop reads it.

    def _may_leave(self, network: Network, report: Report) -> bool:
        """Whether links wait for the node, and a drain may let it leave nothing behind."""
        node, now_s, own = report.node, time.monotonic(), _of_this_stay(report)
        if not rules.waiting_links(network, node, report.links):
            return False
        is_put_off = now_s < self._put_off.get(node, -RETRY_AFTER_S) + RETRY_AFTER_S
        is_overdue = node in self._leaving and now_s > self._leaving[node] + DRAIN_FOR_S
        reasons = [*leaving.unshared_records(network, node, own.removed_links, ())]
        if is_put_off or is_overdue:
            reasons += (f"it has {what}" for what in leaving.unsaved_outcomes(own))
        if reasons and not is_put_off:
            self._put_off[node] = now_s
            log.warning("cannot yet send back %s, whose links wait: %s", node, "; ".join(reasons))
        return not reasons

    def _is_idle(self, report: Report) -> bool:
        for_s = time.monotonic() - self._leaving[report.node]
        if not leaving.is_drained(report, is_move=True):
            return False
        removed = _of_this_stay(report).removed_links
        if not all(end.hears_peer for end in removed if end.kept_orders or end.has_usage):
            return False
        if for_s > DRAIN_FOR_S:
            return not leaving.unsaved_outcomes(_of_this_stay(report))
        return for_s > leaving.PAUSE_TAKES_S and has_nothing_to_lose(report)

    def _call_off(self, network: Network, nodes: set[str]) -> None:
        for node in nodes:
            if node not in network.parts_on(self._host) or self._undo(network, node):
                del self._leaving[node]

    def _undo(self, network: Network, node: str) -> bool:
        return bool(
            self._inspect(network, [node], lambda client: client.drain(False, until="restarted"))
        )

    def _inspect(
        self, network: Network, nodes: Iterable[str], first: local_nodes.Request | None = None
    ) -> list[Report]:
        reports: list[Report] = []
        local_nodes.inspect(
            self._layout, network, nodes, reports.append, first, fresh=bool(self._leaving)
        )
        return reports
