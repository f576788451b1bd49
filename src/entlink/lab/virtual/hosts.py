"""Strikes whole hosts of a virtual cluster, and plays their wardens.

The shipped rules choose every take-over and every return. Only etcd and the probes are left out.
The hosts find a lost one silent together, its lease lapses a little over 2 s into the outage, and
each host hears of a version in its own time.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.bench.host_faults import HOST_ACTIONS, Hosting, audit_records, host_strikes
from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.hub import HubProcess
from entlink.lab.virtual.moves import Movable
from entlink.lab.virtual.node import NodeProcess
from entlink.model.config import Address
from entlink.model.names import ends_of, link_name
from entlink.model.time import MS, SECOND
from entlink.node.api.reports import link_report
from entlink.runtime.config.board import HostReport, Notices
from entlink.runtime.config.network import Network, Revision, Takeover
from entlink.runtime.faults import Fault
from entlink.runtime.setup import TakeoverPlan, plan_network
from entlink.runtime.takeover import rules
from entlink.runtime.takeover.probes import LOST_AFTER_S, ROUND_S
from entlink.wire.client_messages import LinkReport

_POLL_NS = 250 * MS
_LAPSE_NS = 1800 * MS, 2500 * MS
_BOOT_NS = 800 * MS
_OPERATOR_NS = 5 * SECOND
"""This long after the last host is back, an operator vouches for the links that still wait."""
_SETTINGS = Takeover(("http://localhost",))


class _Pace(NamedTuple):
    """How long the steps after a new version may take."""

    start_ns: tuple[int, int]
    tell_ns: int
    knock_ns: int


_PROMPT = _Pace((20 * MS, 100 * MS), 150 * MS, 250 * MS)
_LATE = _Pace((100 * MS, _BOOT_NS), _POLL_NS, 500 * MS)


@dataclass
class _Outage:
    fault: Fault
    before: Network
    since: int
    lapses_at: int
    silent_at: int
    struck: list[Movable]
    moved_at: dict[str, int] = field(default_factory=dict)


def strike_hosts(
    cluster: Cluster, links: Sequence[Link], faults: Sequence[Fault], hosting: Hosting, seed: int
) -> None:
    """Schedule those of the faults that strike a host."""
    if any(fault.action in HOST_ACTIONS for fault in faults):
        VirtualHosts(cluster, links, hosting, Random(f"{seed}/hosts")).schedule(faults)


class VirtualHosts:
    """`links` is the whole network, of which the cluster may replay only a part."""

    def __init__(
        self, cluster: Cluster, links: Sequence[Link], hosting: Hosting, rng: Random
    ) -> None:
        calibrations = {(link.a, link.b): link.calibration for link in links}
        self.network = plan_network(
            calibrations, hosts=_named(hosting.addresses), links_per_station=1
        )
        TakeoverPlan(_SETTINGS, _named(hosting.spares)).apply_to(self.network)
        self._cluster, self._loop, self._moves, self._rng = (
            cluster,
            cluster.loop,
            cluster.moves,
            rng,
        )
        self._names = {node: node for node in cluster.nodes}
        """The cluster's name for each part that it has."""
        self._names |= {self.network.links[link].station: link for link in cluster.stations}
        self._processes: dict[str, dict[str, Movable]] = {host: {} for host in self.network.hosts}
        """The latest of each part that has been on each host."""
        self._host_at: dict[Address, str] = {}
        self._outages: dict[str, _Outage] = {}
        self._struck_at: dict[str, int] = {}
        self._taken_at: dict[str, int] = {}
        self._first_cores: dict[str, object] = {}
        self._calm_since = 0
        self._is_polling = False
        self._pace = _LATE if cluster.timing.late_wardens else _PROMPT
        parts = self.network.parts
        for part, name in self._names.items():
            self._settle(self._moves.current(name), parts[part].host)
        self._moves.on_waiting = self._vouch_in_the_end

    def schedule(self, faults: Sequence[Fault]) -> None:
        """It ignores the faults that strike no host."""
        for fault, host in host_strikes(faults, self.network):
            self._cluster.faults.pending += 1
            self._cluster.at(fault.at_s, self._strike, fault, host)

    # Outages

    def _strike(self, fault: Fault, host: str) -> None:
        if host in self._outages:  # It is still booting after the last fault.
            self._loop.call_in(_POLL_NS, self._strike, fault, host)
            return
        now, struck = self._loop.now, list(self._processes[host].values())
        lapses_at = silent_at = now + self._rng.randint(*_LAPSE_NS)
        if self._pace is _PROMPT:
            silent_at = now + int((LOST_AFTER_S + ROUND_S * self._rng.random()) * SECOND)
            self._loop.call_in(silent_at - now, self._decide)
        self._outages[host] = _Outage(fault, self.network, now, lapses_at, silent_at, struck)
        for process in struck:
            self._struck_at.setdefault(process.name, now)
            _hit(process, fault.action)
        boot_ns = 0 if fault.action in ("pause_host", "cut_host") else _BOOT_NS
        self._loop.call_in(round(fault.for_s * SECOND) + boot_ns, self._heal, host)
        if self._is_polling:
            self._cluster.faults.pending -= 1
        else:
            self._is_polling = True
            self._poll()

    def _heal(self, host: str) -> None:
        outage, now = self._outages.pop(host), self._loop.now
        lag_ns = 0
        if outage.fault.action in (
            "pause_host",
            "cut_host",
        ):  # Its parts go on with their old version.
            self._loop.call_in(lag_ns := self._rng.randrange(_POLL_NS), self._tell, host)
        else:
            self._tell(host)
        for process in outage.struck:
            if outage.fault.action == "pause_host":
                process.resume()
            elif outage.fault.action != "cut_host":
                process.revive()
        spell = outage.since, now + lag_ns
        for record in audit_records(outage.fault, outage.before, host, spell, outage.moved_at):
            if record.target in self._cluster.nodes or record.target in self._cluster.links:
                self._record(record)

    def _record(self, fault: records.Fault) -> None:
        self._cluster.history.append(fault)
        self._calm_since = max(self._calm_since, fault.until)
        self._cluster.faults.healed_at = max(self._cluster.faults.healed_at, fault.until)

    def _settle(self, process: Movable, host: str) -> None:
        self._processes[host][process.name] = process
        self._host_at[self._cluster.network.address_of(process)] = host
        for each in process.workers if isinstance(process, HubProcess) else (process,):
            each.reaches = partial(self._reaches, host)

    def _reaches(self, host: str, address: Address) -> bool:
        hosts = {host, self._host_at.get(address, host)}
        outages = filter(None, map(self._outages.get, hosts))
        return len(hosts) == 1 or all(outage.fault.action != "cut_host" for outage in outages)

    # The wardens

    def _decide(self) -> None:
        notices = self._notices()
        free = (part for part, why in rules.obstacles(self.network, notices).items() if why is None)
        if taken := [part for part in free if part in self._names]:
            self._take_over(taken, notices)
        else:
            self._send_back(notices)

    def _poll(self) -> None:
        self._decide()
        if self._outages or self._loop.now < self._calm_since + _OPERATOR_NS + SECOND:
            self._loop.call_in(_POLL_NS, self._poll)
        else:
            self._is_polling = False
            self._cluster.faults.pending -= 1

    def _notices(self) -> Notices:
        network, now = self.network, self._loop.now
        lapsed = {host for host, outage in self._outages.items() if now >= outage.lapses_at}
        silent = sorted(host for host, outage in self._outages.items() if now >= outage.silent_at)
        revision = network.revision.without_ancestors()
        running = [host for host in network.hosts if host not in self._outages]
        reports = {host: HostReport(revision, silent=silent) for host in running}
        for node in self._cluster.nodes if silent else ():
            if report := reports.get(network.nodes[node].host):
                peers = (end.peer for end in self._links_of(node) if end.has_whole_history)
                report.whole[node] = [link_name(node, peer) for peer in peers]
        reports |= {host: HostReport(Revision()) for host in self._outages}
        cooling = {
            part: 0 for part, at in self._taken_at.items() if now < at + _SETTINGS.rest_s * SECOND
        }
        return Notices(network.revision, reports, network.hosts.keys() - lapsed, set(), cooling)

    def _links_of(self, node: str) -> Iterator[LinkReport]:
        process = self._cluster.nodes[node]
        for core in process.cores:
            yield from (link_report(k, process.now(), detailed=False) for k in core.links.present)

    def _take_over(self, parts: list[str], notices: Notices) -> None:
        before = self.network.parts
        done_at = self._adopt(rules.after_take_over(self.network, notices, parts), parts)
        for part in parts:
            self._taken_at[part] = self._loop.now
            self._outages[before[part].host].moved_at[part] = done_at

    def _send_back(self, notices: Notices) -> None:
        """The nodes are not drained, as if the warden had given that up."""
        for host in rules.current_reports(self.network, notices):
            network, homes = self.network, rules.homes(self.network, notices, host)
            ends = {
                node: self._links_of(node)
                for node in rules.may_return(network, notices, host)
                if self._is_known_unserved(node)
            }
            waiting = rules.returning(network, ends).items()
            led = ((n, rules.homeward(network, n, links, homes[n])) for n, links in waiting)
            if unserved := {node: links for node, links in led if links}:
                done_at = self._adopt(rules.after_return(self.network, unserved, {}), [*unserved])
                for node, links in unserved.items():
                    self._record(records.Fault(self._loop.now, done_at, "move_back", node))
                    for link in links:
                        self._record(records.Fault(self._waits_since(link), done_at, "wait", link))
                return

    def _is_known_unserved(self, node: str) -> bool:
        waiting = rules.waiting_links(self.network, node, self._links_of(node))
        is_first = self._first_cores.get(node) == self._cluster.nodes[node].cores
        return is_first or self.network.arrivals[node].unserved.keys() >= {*waiting}

    def _adopt(self, network: Network, moved: list[str]) -> int:
        """Returns a time by which the successors run, and all running hosts and clients know."""
        self.network, moves, rng, loop = network, self._moves, self._rng, self._loop
        revived = {node: arrival.revived for node, arrival in network.arrivals.items()}
        moves.placement = replace(moves.placement, revived=revived)
        parts, pace = network.parts, self._pace
        start_ns = rng.randint(*pace.start_ns)
        successors = {part: self._move(self._names[part], parts[part].host) for part in moved}
        for part, process in successors.items():
            self._settle(process, parts[part].host)
            process.placement = moves.placement
            process.kill()
            loop.call_in(rng.randint(0, start_ns), self._start, process)
            for client in moves.clients(process.name):
                loop.call_in(start_ns + rng.randrange(pace.knock_ns), moves.redirect, client)
        for host in network.hosts:
            loop.call_in(rng.randrange(pace.tell_ns), self._tell, host)
        return loop.now + start_ns + pace.knock_ns

    def _move(self, name: str, host: str) -> Movable:
        """To the disk that it has left on that host, if any."""
        left, former = self._processes[host].get(name), self._moves.former.get(name, [])
        return self._moves.move(name, back=len(former) - former.index(left) if left else 0)

    def _start(self, process: Movable) -> None:
        process.revive()
        if isinstance(process, NodeProcess):
            self._first_cores[process.name], now = process.cores, self._loop.now
            self._cluster.history.append(records.Arrived(now, now + _POLL_NS, process.name))

    def _tell(self, host: str) -> None:
        """Give a host the latest version, unless it is out of reach."""
        for name, process in self._processes[host].items() if host not in self._outages else ():
            if process is not self._moves.current(name):
                process.kill()
            elif process.placement != self._moves.placement:
                self._moves.reload(name)

    # The operator

    def _vouch_in_the_end(self, link: str) -> None:
        if self._outages or (now := self._loop.now) < self._calm_since + _OPERATOR_NS:
            return
        self.network.links[link].founders = self.network.incarnations_of_ends(link)
        self._moves.vouch(link)
        self._loop.call_in(
            0, self._record, records.Fault(self._waits_since(link), now, "vouch", link)
        )

    def _waits_since(self, link: str) -> int:
        return min(self._struck_at.get(end, self._loop.now) for end in ends_of(link))


def _named(addresses: list[str]) -> list[str]:
    """For loopback addresses, the plan would look for ports that are really free."""
    return [f"host-{address}" for address in addresses]


def _hit(process: Movable, action: str) -> None:
    if action == "pause_host":
        process.pause()
    elif action != "cut_host":
        process.kill()
        wipe: Callable[[], None]
        if isinstance(process, NodeProcess):
            process.lose_power()
            wipe = process.disk.wipe
        else:
            process.lose_power(wall_clock_error_ns=0)
            wipe = process.replace_hardware
        if action == "lose_host":
            wipe()
