"""The hosts of a network with take-over, as etcd has them."""

import time
from collections import Counter
from collections.abc import Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from entlink.monitor.columns import columns
from entlink.runtime.config import files, publishing, versions
from entlink.runtime.config.board import LOST_VERSIONS, Board, Notices
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.moves import Move
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.errors import NetworkError, first_of
from entlink.runtime.takeover import rules

HostState = Literal["up", "stopped", "lost", "unseen"]

_REPORT_WITHIN_S = 2.0
_HEADINGS = ("HOST", "STATE", "PARTS", "STANDS BY FOR", "VERSION", "RELEASE", "")


class HostView(Struct, frozen=True):
    name: str
    state: HostState
    parts: int
    stands_by_for: int
    version: int | None
    """Of the network file. It is None for a host that has never reported."""
    release: str | None
    needs_secrets: bool
    why: str | None
    is_unfit: bool = False
    """Whether it stands by for parts that it could not run now."""
    missed_upgrade: bool = False


class TakeoverView(Struct, frozen=True):
    version: int
    """The latest version of the network file that is known."""
    hosts: list[HostView]
    trouble: str | None = None
    """What is wrong with etcd. Nothing is taken over meanwhile."""
    stopped: list[str] = []
    """The nodes that an operator keeps stopped."""
    is_upgrading: bool = False

    @property
    def is_impaired(self) -> bool:
        lacks_host = any(host.state == "lost" or host.missed_upgrade for host in self.hosts)
        return bool(self.trouble) or lacks_host

    def work_on(self, host: str) -> str | None:
        """The planned work that keeps this host's parts from running, if there is any."""
        state = next((each.state for each in self.hosts if each.name == host), None)
        if self.is_upgrading and state in ("up", "stopped"):
            return "the hosts are switching releases"
        return f"the host {host} has been stopped" if state == "stopped" else None


def survey_hosts(layout: Layout, timeout_s: float) -> TakeoverView | None:
    """In the first folder, this also brings the network file up to date."""
    if not (network := peek_network(layout)).takeover:
        return None
    try:
        board = Board(layout, network, timeout_s)
        if (notices := board.notices()).has_lost(network.revision):
            return TakeoverView(network.revision.number, views(network, notices), LOST_VERSIONS)
        if publishing.is_draft(layout, network) and notices.head != network.revision:
            with files.locked(layout.directory):
                publishing.fetch(layout, timeout_s)
        latest = versions.kept(layout, notices.head) or board.latest()
        network = latest.network if latest else network
        trouble = board.why_unchangeable()
    except (NetworkError, OSError) as error:
        return TakeoverView(network.revision.number, [], str(error))
    stopped = [
        name
        for name, node in network.nodes.items()
        if (report := notices.reports.get(node.host)) and "stopped" in report.holds.get(name, ())
    ]
    work = stopped, bool(notices.upgrade and notices.upgrade.switches)
    hosts = views(network, notices)
    if trouble:  # No host can bring its report up to date.
        hosts = [replace(host, why=None) for host in hosts]
    return TakeoverView(network.revision.number, hosts, trouble, *work)


def views(network: Network, notices: Notices) -> list[HostView]:
    parts, current, found = network.parts, rules.current_reports(network, notices), []
    obstacles = Counter(
        (parts[n].host, why) for n, why in rules.obstacles(network, notices).items()
    )
    wishes = [
        wish for wish in notices.moves.values() if not (wish.is_return or wish.departed(network))
    ]
    held, left_behind = network.parts_by_holder(), notices.left_behind
    for host, entry in network.hosts.items():
        report, state = notices.reports.get(host), _state(host, notices)
        needs_secrets = host in notices.shut_out
        if report:
            needs_secrets = (report.secrets, report.etcd_tag) != (entry.secrets, network.etcd_tag)
        wards = [name for name in held[host] if parts[name].host != host]
        follows = state == "up" and report and not report.trouble  # It may lag for a moment.
        judged = report if follows else current.get(host)
        unfit = rules.unfitness(network, notices, judged, wards) if wards else None
        is_behind = host in left_behind and not notices.upgrade
        notes = [
            *(["it runs an earlier release: run `entlink upgrade`"] if is_behind else []),
            *(["it needs new secrets: export to it"] if needs_secrets else []),
            *([f"it could not take over, as it {unfit}"] if unfit and state == "up" else []),
            *(_words_for(at) for at in wishes if at.host == host),
            *([report.trouble] if report and report.trouble and state == "up" else []),
            *(
                f"{n} not taken over, as {why}"
                for (at, why), n in obstacles.items()
                if at == host and why
            ),
        ]
        number, release = (report.revision.number, report.release) if report else (None, None)
        why = "; ".join(notes) or None
        facts = number, release, needs_secrets, why, bool(unfit), is_behind
        found.append(HostView(host, state, len(held[host]) - len(wards), len(wards), *facts))
    return found


def _words_for(wish: Move) -> str:
    parts = first_of([*wish.parts], 1)
    if wish.is_over:
        return f"it gave up moving {parts}: {wish.why}"
    return f"an operator has asked it to move {parts}"


def unfit_destinations(
    layout: Layout, network: Network, hosts: Mapping[str, str]
) -> dict[str, str]:
    """Why these hosts could not run their parts. Each gets a moment to report the latest edit."""
    board, deadline_s = Board(layout, network), time.monotonic() + _REPORT_WITHIN_S
    while True:
        if (notices := board.notices()).head != network.revision and (latest := board.latest()):
            network = latest.network
        reports = rules.current_reports(network, notices)
        found = (
            (host, rules.unfitness(network, notices, reports.get(host), [part]))
            for part, host in hosts.items()
        )
        reasons = {host: why for host, why in found if why}
        if not reasons or time.monotonic() > deadline_s:
            return reasons
        time.sleep(_REPORT_WITHIN_S / 20)


def running_hosts(network: Network, notices: Notices) -> set[str]:
    """Those with a lease, and those with parts that have lost only etcd, and so answer probes."""
    lapsed, reports = rules.lapsed_hosts(network, notices), rules.current_reports(network, notices)
    heard = {host for report in reports.values() for host in lapsed.difference(report.silent)}
    return notices.leased | {*filter(notices.has_seen, heard)}


def _state(host: str, notices: Notices) -> HostState:
    if host in notices.leased:
        return "up"
    if host in notices.resting:
        return "stopped"
    return "lost" if notices.has_seen(host) else "unseen"


def host_table(hosts: list[HostView]) -> list[str]:
    rows = [
        [
            *(host.name, host.state, f"{host.parts:,}", f"{host.stands_by_for:,}"),
            *(str(host.version or "-"), host.release or "-", host.why or ""),
        ]
        for host in hosts
    ]
    return columns(_HEADINGS, rows)
