"""One state for each node and link, from what the nodes have said."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from entlink.model.config import is_drained
from entlink.model.incarnations import why_it_waits
from entlink.model.names import ends_of, link_name
from entlink.model.orders import Reason
from entlink.model.physics import Measurements
from entlink.monitor import places
from entlink.monitor.absences import planned_absences
from entlink.monitor.hosts import TakeoverView, survey_hosts
from entlink.monitor.meanings import meaning
from entlink.monitor.probe import (
    NoAnswer,
    Reading,
    credential_trouble,
    is_any_missing,
    watched_nodes,
    with_failed_starts,
)
from entlink.monitor.processors import ProcessorState, processor_states
from entlink.monitor.recorders import RecorderReading, RecorderView, read_recorders, recorder_views
from entlink.monitor.sweep import sweep
from entlink.runtime.config.incarnations import why_replaced
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.config.placement import exposed_links
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.desk import failed_starts
from entlink.system.paths import exists
from entlink.wire.client_messages import LinkReport, LinkState, Report

VERSION = 1
"""Of the JSON that the monitor's commands and pages give."""

NodeState = Literal[
    "idle", "busy", "overloaded", "draining", "stopped", "catching_up", "disk_trouble", "silent",
    "other_release", "down",
]  # fmt: skip
LinkCondition = Literal[
    "idle", "busy", "overloaded", "draining", "drained", "stopped", "refusing", "failing", "noisy",
    "dark", "catching_up", "other_release", "down",
]  # fmt: skip
Health = Literal["ok", "maintenance", "degraded", "down"]
Number = TypeVar("Number", int, float)

SERVING = ("idle", "busy", "overloaded")
"""An overloaded link is healthy: it refuses what it could not deliver, and delivers the rest."""
PLANNED = ("draining", "drained", "stopped")
"""An operator has taken such a node or link out of service."""
UNANSWERED = ("stopped", "silent", "other_release", "down")

_LATELY_S = 3600
_REDIALLED_S = 30
"""By this age, a node has been reached by each recorder, and the monitor has heard that."""
_PARTS = {"station": "the station", "device": "its device", "peer": "the other end"}
_DISAGREEMENTS = {
    "wire_version": "{node} and {part} speak different wire versions: run one release everywhere",
    "own_files_old": "{part} has moved, and {node} has older files: export them, and reload",
    "its_files_old": "{node} has moved, and {part} has older files: export them, and reload",
}
_WHY = {
    "dark": "the station heralds no photons",
    "noisy": "test pairs are below the calibration, so its bounds are lowered",
}


class NodeView(Struct, frozen=True):
    name: str
    state: NodeState
    why: str | None = None
    uptime_s: float | None = None
    clients: int | None = None
    host: str | None = None
    workers: int | None = None


class LinkView(Struct, frozen=True):
    name: str
    state: LinkCondition
    why: str | None
    open_orders: int | None
    """None if neither end has said."""
    counters: dict[str, int]
    """Both ends' counters added up, each since its own node started."""
    silent: list[str]
    """Ends that were asked and have not reported, so that the counters lack their part."""
    measured: Measurements | None = None
    """None if the lead has not said."""
    awaits_operator: bool = False
    """It waits after a move, until the operator vouches for it."""


class Overview(Struct, frozen=True):
    health: Health
    nodes: list[NodeView]
    links: list[LinkView]
    unwatched: list[str]
    """Nodes that were not asked. A link to one is judged by its other end alone."""
    exposed: list[str] = []
    """Links with both ends on one host, whose history the loss of that host would destroy."""
    replaced_heard: list[str] = []
    """Links on which a replaced part has lately been told to stop, so its host has old files."""
    processors: dict[str, ProcessorState] = {}
    """Only `status` asks them. No order depends on one, so they do not count towards health."""
    takeover: TakeoverView | None = None
    hosts: list[places.HostSummary] = []
    moves: list[places.Move] = []
    recorders: list[RecorderView] = []
    """No order depends on one either."""
    version: int = VERSION

    def around(self, names: Collection[str]) -> "Overview":
        """Only these nodes and their links, with the health of just those."""
        nodes = [node for node in self.nodes if node.name in names]
        links = [link for link in self.links if any(end in names for end in ends_of(link.name))]
        exposed, replaced_heard = (
            [link for link in listed if any(end in names for end in ends_of(link))]
            for listed in (self.exposed, self.replaced_heard)
        )
        moves = [move for move in self.moves if move.part in names]
        return Overview(
            _health(nodes, links), nodes, links, [], exposed, replaced_heard, moves=moves
        )


def survey(
    layout: Layout, nodes: Collection[str], timeout_s: float
) -> tuple[Overview, dict[str, Reading]]:
    """Ask once about these nodes and their links; with no nodes, about the whole network."""
    network, takeover = peek_network(layout), None
    if network.takeover:
        takeover = survey_hosts(layout, timeout_s)
        network = peek_network(layout)
    asked = watched_nodes(layout, network)
    for node in nodes:
        network.node(node)
        if trouble := credential_trouble(layout, network, node):
            raise NetworkError(f"cannot ask {node}: {trouble}")
    if nodes:
        near = {end for ends in map(ends_of, network.links) if {*ends} & {*nodes} for end in ends}
        asked = [node for node in asked if node in near or node in nodes]
    readings = sweep(layout, asked, timeout_s)
    for node, reading in readings.items():
        if isinstance(reading, NoAnswer) and (why := _why_replaced_here(layout, network, node)):
            readings[node] = NoAnswer(why)
    if is_any_missing(readings):
        readings = with_failed_starts(readings, failed_starts(layout, timeout_s))
    stores = {} if nodes else asyncio.run(read_recorders(layout, network, timeout_s))
    overview = assess(network, readings, takeover=takeover, stores=stores)
    processors = asyncio.run(processor_states(layout, network, readings, timeout_s))
    overview = overview.around(nodes) if nodes else overview
    return replace(overview, processors=processors, takeover=takeover), readings


def _why_replaced_here(layout: Layout, network: Network, node: str) -> str | None:
    return why_replaced(layout, network, node) if exists(layout.successor(node)) else None


def assess(
    network: Network,
    readings: Mapping[str, Reading],
    working: Collection[str] = (),
    takeover: TakeoverView | None = None,
    stores: Mapping[str, RecorderReading] | None = None,
) -> Overview:
    """`working` links count as busy even if the poll fell between two of their orders."""
    reports = {
        (node, link.peer): link
        for node, reading in readings.items()
        if isinstance(reading, Report)
        for link in reading.links
    }
    work = _PlannedWork(network, readings, takeover)
    links = {
        name: _link(network, name, readings, reports, work, working=name in working)
        for name in sorted(network.links)
        if any(end in readings for end in ends_of(name))
    }
    own: defaultdict[str, list[LinkView]] = defaultdict(list)
    for name, link in links.items():
        for end in ends_of(name):
            own[end].append(link)
    nodes = [
        _node(name, network.nodes[name].host, readings[name], own[name], work)
        for name in sorted(readings)
    ]
    unwatched = sorted(network.nodes.keys() - readings.keys())
    views = list(links.values())
    replaced_heard = {
        link_name(*ends)
        for ends, report in reports.items()
        if report.replaced_heard_s is not None and report.replaced_heard_s < _LATELY_S
    }
    exposed, silent = exposed_links(network), (n.name for n in nodes if n.state in UNANSWERED)
    health: Health = "down" if not unwatched and _are_dead(nodes) else _health(nodes, views)
    serving = {name for name, link in links.items() if link.state in SERVING}
    serving |= {n.name for n in nodes if n.state in SERVING and (n.uptime_s or 0) > _REDIALLED_S}
    said = {node: r.store_troubles for node, r in readings.items() if isinstance(r, Report)}
    return Overview(
        *(health, nodes, views, unwatched, exposed, sorted(replaced_heard)),
        takeover=takeover,
        hosts=places.host_summaries(network, silent, exposed),
        moves=places.moves(network),
        recorders=recorder_views(network, stores or {}, serving, takeover, said),
    )


class _PlannedWork:
    """Tells what an operator has taken out of service."""

    def __init__(
        self, network: Network, readings: Mapping[str, Reading], takeover: TakeoverView | None
    ) -> None:
        self.absences = planned_absences(network, readings, takeover)
        self._network = network
        self._readings = readings
        self._takeover = takeover

    def on_host(self, host: str) -> str | None:
        return self._takeover.work_on(host) if self._takeover else None

    def on_link(
        self, name: str, state: LinkCondition, ends: Mapping[str, LinkReport | None]
    ) -> tuple[LinkCondition, str] | None:
        """The state that the link has in place of `state`, if planned work explains that."""
        reports = [report for report in ends.values() if report]
        if is_drained(max((r.drains for r in reports), default=self._network.drains.get(name, 0))):
            if all(report.rests for report in reports) or state == "down":
                return "drained", "an operator has taken it out of service"
            return "draining", "it refuses new orders, and is finishing its stored ones"
        if state == "noisy" and any(report.retests for report in reports):
            return "drained", "it serves again once it has new test pairs"
        why = self._why_stopped(name, ends) if state in ("down", "catching_up") else None
        return ("stopped", why) if why else None

    def _why_stopped(self, name: str, ends: Mapping[str, LinkReport | None]) -> str | None:
        network, reports = self._network, [report for report in ends.values() if report]
        silent = (end for end in ends if isinstance(self._readings[end], NoAnswer))
        if any(end not in self.absences for end in silent) or any(
            r.awaits_operator for r in reports
        ):
            return None
        parts = *map(network.node, ends_of(name)), network.stations[network.links[name].station]
        if why := next(filter(None, (self.on_host(part.host) for part in parts)), None):
            return why
        if away := [end for end in ends_of(name) if end in self.absences]:
            return f"{away[0]} is away for planned work"
        if any(report.peer_leaves for report in reports):  # A move or an upgrade is half done.
            return _why_at_odds(ends, network)
        return None


def by_reason(counters: Mapping[str, Number], kind: str) -> dict[str, Number]:
    """The `kind:REASON` counters."""
    prefix = f"{kind}:"
    return {key.removeprefix(prefix): n for key, n in counters.items() if key.startswith(prefix)}


def _link(
    network: Network,
    name: str,
    readings: Mapping[str, Reading],
    reports: Mapping[tuple[str, str], LinkReport],
    work: _PlannedWork,
    *,
    working: bool,
) -> LinkView:
    lead, follower = ends_of(name)
    ends = {
        node: reports.get((node, peer))
        for node, peer in ((lead, follower), (follower, lead))
        if node in readings
    }
    counters: Counter[str] = Counter()
    for report in filter(None, ends.values()):
        counters.update(report.counters)
    open_orders = next((report.open_orders for report in ends.values() if report), None)
    # A node with a paused worker cannot report, but a neighbour that hears it speaks for the link.
    hearing = {node: report for node, report in ends.items() if report and report.hears_peer}
    has_silent_end = any(isinstance(readings[node], NoAnswer) for node in ends)
    state, why = _link_state(hearing if hearing and has_silent_end else ends, readings, network)
    state, why = work.on_link(name, state, ends) or (state, why)
    if working and state == "idle":
        state = "busy"
    silent = [node for node, report in ends.items() if report is None]
    measured = at_lead.measured if (at_lead := ends.get(lead)) else None
    waits = any(report.awaits_operator for report in ends.values() if report)
    return LinkView(name, state, why, open_orders, dict(counters), silent, measured, waits)


def _link_state(
    ends: Mapping[str, LinkReport | None], readings: Mapping[str, Reading], network: Network
) -> tuple[LinkCondition, str | None]:
    """Either end can stop a link. Only the lead, which comes first, knows dark and overloaded."""
    states: dict[str, LinkState] = {}
    for node, report in sorted(ends.items(), key=lambda end: _is_incompatible(readings[end[0]])):
        reading = readings[node]
        if _is_incompatible(reading):
            return "other_release", f"{node} runs another release, and cannot be asked"
        if isinstance(reading, NoAnswer):
            return "down", f"{node} does not answer"
        if reading.disk_trouble and (report is None or report.state == "down"):
            return "down", f"{node}'s disk is full, failing or too slow"
        if report is None:
            return "down", f"{node} has not loaded this link: reload it"
        states[node] = report.state
    if why := _why_at_odds(ends, network):
        return "down", why
    if nodes := [node for node in states if states[node] == "catching_up"]:
        return "catching_up", f"{' and '.join(nodes)} must first learn what it missed"
    if "down" in states.values():
        return "down", _why_down({node: report for node, report in ends.items() if report})
    for node in ends:
        if isinstance(reading := readings[node], Report) and reading.draining:
            return "draining", f"{node} refuses new orders"
    for report in ends.values():
        if report and report.trouble is Reason.DRAINING:
            return "draining", f"{report.peer} refuses new orders"
    decisive = next(iter(states.values()))
    for node, report in ends.items():
        if decisive in SERVING and report and report.fails_all:
            return "failing", "it admits orders, and makes no pairs for them: restart one end"
        if decisive in SERVING and report and (cause := report.refuses_all_for):
            why = meaning(Reason.OVERLOADED, cause)
            return "refusing", f"it has lately admitted no order from {node}, as {why}"
    measured = next(report.measured for report in ends.values() if report)
    if decisive == "noisy" and measured and measured.fidelity is None:
        return decisive, "it has had too few test pairs of late, so it vouches for no fidelity"
    copying = (node for node, report in ends.items() if report and report.is_copying_archive)
    notes = (f"{node} is still copying the link's finished orders" for node in copying)
    return decisive, _WHY.get(decisive) or next(notes, None)


def _is_incompatible(reading: Reading) -> bool:
    return isinstance(reading, NoAnswer) and reading.is_incompatible


def _why_at_odds(ends: Mapping[str, LinkReport | None], network: Network) -> str | None:
    """What keeps parts that hear each other from serving, until an operator acts."""
    for node, report in ends.items():
        if report is None:
            continue
        if report.awaits_operator:
            link = link_name(node, report.peer)
            return why_it_waits(link, network.lost_hosts_of(link))
        for part, disagreement in report.disagreements.items():
            words = report.peer if part == "peer" else _PARTS[part]
            return _DISAGREEMENTS[disagreement].format(node=node, part=words)
    return None


def _why_down(ends: Mapping[str, LinkReport]) -> str:
    for report in ends.values():
        if report.trouble is Reason.DISK_TROUBLE:
            return f"{report.peer}'s disk is full, failing or too slow"
    if any(report.is_too_slow for report in ends.values()):
        return "its messages or its ends' disks are too slow to admit an order within a second"
    for part, words in _PARTS.items():
        if nodes := [node for node, report in ends.items() if part in report.unreached]:
            why = f"{' and '.join(nodes)} cannot reach {words}"
            # A station ignores a moved node that its files do not know, so nobody can be sure.
            if part == "station" and len(nodes) < len(ends) and ends[nodes[0]].incarnation:
                return f"{why}, which runs: if its files predate {nodes[0]}'s move, export them"
            return why
    return "its parts answer, and do not yet agree: if this lasts, see their logs, or reload"


def _node(
    name: str, host: str, reading: Reading, links: Collection[LinkView], work: _PlannedWork
) -> NodeView:
    if isinstance(reading, NoAnswer):
        if why := work.absences.get(name):
            return NodeView(name, "stopped", why, host=host)
        if reading.is_incompatible:
            return NodeView(name, "other_release", reading.why, host=host)
        served = [link.state in SERVING for link in links]
        if any(served):
            why = f"{sum(served)} of its {len(served)} links serve, but {reading.why}"
            return NodeView(name, "silent", why, host=host)
        return NodeView(name, "down", reading.why, host=host)
    link_states = {link.state for link in links}
    state: NodeState
    if reading.disk_trouble:
        state = "disk_trouble"
    elif reading.draining:
        state = "draining"
    elif any(link.state == "catching_up" for link in reading.links) and not work.on_host(host):
        state = "catching_up"
    elif "overloaded" in link_states:
        state = "overloaded"
    else:
        state = "busy" if "busy" in link_states else "idle"
    facts = reading.uptime_s, reading.clients, host, reading.workers
    return NodeView(name, state, reading.disk_trouble, *facts)


def _health(nodes: Collection[NodeView], links: Collection[LinkView]) -> Health:
    states = {node.state for node in nodes} | {link.state for link in links}
    if nodes and states.issubset((*SERVING, *PLANNED)):
        return "ok" if states.issubset(SERVING) else "maintenance"
    return "down" if "other_release" not in states and _are_dead(nodes) else "degraded"


def _are_dead(nodes: Collection[NodeView]) -> bool:
    return all(node.state in UNANSWERED and node.state != "other_release" for node in nodes)
