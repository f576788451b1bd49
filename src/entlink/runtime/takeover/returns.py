"""Finds the nodes that must go back to their former host, as links wait for the disks there.

Such a disk counts again only on links that its successor has never served. That holds for a link
which waits in the successor's first process. Only a new version can end the wait, and the return is
added only if there has been none.
"""

import time
from collections.abc import Iterable
from functools import partial

from msgspec.structs import replace

from entlink.runtime import leaving
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.parts import desk, locks
from entlink.runtime.parts.desk import Question
from entlink.runtime.takeover import local_nodes, rules
from entlink.runtime.takeover.errands import Errand
from entlink.wire.client_messages import Report

ASK_EVERY_S = 1.0
DRAIN_FOR_S = 20
"""The node then leaves all the same, since its waiting links cost more than a few lost pairs."""


def has_nothing_to_lose(report: Report) -> bool:
    """A link that waits may have orders from an earlier stay here, which no drain can finish."""
    serving = [link for link in report.links if not link.awaits_operator]
    return not leaving.obstacles(replace(report, links=serving), is_move=True)


class Returns:
    def __init__(self, layout: Layout, host: str) -> None:
        self._layout, self._host = layout, host
        self._errand = Errand(ASK_EVERY_S)
        self._ready: tuple[Revision, dict[str, list[str]]] = Revision(), {}
        self._staying: dict[str, int] = {}
        """The incarnation of each node that has no reason to return, or no right."""
        self._leaving: dict[str, tuple[float, bool]] = {}
        """Since when each node is being drained, and whether an operator had drained it before."""

    def ready(self, network: Network, candidates: Iterable[str]) -> dict[str, list[str]]:
        """The nodes that can leave this version now, each with the links that wait for it."""
        nodes = [n for n in candidates if self._staying.get(n) != network.incarnation(n).number]
        if nodes or self._leaving:
            self._errand.start_if_due(partial(self._review, network, nodes))
        revision, ready = self._ready
        return {n: ready[n] for n in nodes if n in ready and revision == network.revision}

    def _review(self, network: Network, nodes: list[str]) -> None:
        reports = self._inspect(network, nodes)
        supervisor = locks.supervisor_name(self._host)
        if (answer := desk.ask(self._layout, supervisor, Question("report"), 5)) is None:
            return
        waiting = {}
        for report in reports:
            node = report.node
            if node not in answer.first_runs or all(end.has_whole_history for end in report.links):
                if node in answer.started:
                    self._staying[node] = network.incarnation(node).number
            elif links := rules.waiting_links(network, node, report.links):
                waiting[node] = links
                self._leaving.setdefault(node, (time.monotonic(), report.draining))
        self._call_off(network, self._leaving.keys() - waiting.keys())
        idle = {r.node: waiting[r.node] for r in reports if r.node in waiting and self._is_idle(r)}
        self._inspect(
            network, waiting.keys() - idle.keys(), lambda client: client.drain(pause=True)
        )
        self._ready = network.revision, idle

    def _is_idle(self, report: Report) -> bool:
        for_s = time.monotonic() - self._leaving[report.node][0]
        is_settled = for_s > leaving.PAUSE_TAKES_S and has_nothing_to_lose(report)
        return is_settled or for_s > DRAIN_FOR_S

    def _call_off(self, network: Network, nodes: set[str]) -> None:
        for node in nodes:
            if node not in network.parts_on(self._host) or self._undo(network, node):
                del self._leaving[node]

    def _undo(self, network: Network, node: str) -> bool:
        _, was_draining = self._leaving[node]
        return bool(self._inspect(network, [node], lambda client: client.drain(was_draining)))

    def _inspect(
        self, network: Network, nodes: Iterable[str], first: local_nodes.Request | None = None
    ) -> list[Report]:
        reports: list[Report] = []
        local_nodes.inspect(self._layout, network, nodes, reports.append, first)
        return reports
