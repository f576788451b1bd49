"""Finds the links of a lost host whose whole history a running node of this host has."""

from collections.abc import Callable
from functools import partial

from entlink.model.names import ends_of, link_name
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.takeover import local_nodes, rules
from entlink.runtime.takeover.errands import Errand
from entlink.wire.client_messages import Report

ASK_EVERY_S = 2.0


class Witnesses:
    """One inquiry, which lasts while the same hosts are missing."""

    def __init__(
        self,
        layout: Layout,
        network: Network,
        host: str,
        missing: set[str],
        on_all: Callable[[], object],
    ) -> None:
        self._on_all = on_all
        self.missing = missing
        self.revision = network.revision
        self.whole: dict[str, list[str]] = {}
        """The links of each node that has answered. Another thread replaces it as a whole."""
        self._links = set(rules.links_at_stake(network, missing) if missing else ())
        ends = {end for link in self._links for end in ends_of(link)}
        self._nodes = {end for end in ends if network.nodes[end].host == host}
        self._ask = partial(local_nodes.inspect, layout, network, self._nodes, self._hear)
        self._errand = Errand(ASK_EVERY_S)

    @property
    def have_all_answered(self) -> bool:
        return len(self.whole) == len(self._nodes)

    def ask_if_due(self) -> None:
        if self._nodes:
            self._errand.start_if_due(self._ask)

    def _hear(self, report: Report) -> None:
        whole = (link_name(report.node, end.peer) for end in report.links if end.has_whole_history)
        self.whole = self.whole | {report.node: sorted(self._links.intersection(whole))}
        if self.have_all_answered:
            self._on_all()
