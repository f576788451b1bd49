"""Makes a new network: places its parts on hosts, and writes its files."""

import itertools
import math
import os
import ssl
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path
from types import MappingProxyType
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.names import ends_of, link_name
from entlink.model.physics import Calibration
from entlink.model.processor import DEFAULT_PROCESSOR, ProcessorSettings
from entlink.runtime.config import (
    addresses,
    etcd,
    files,
    incarnations,
    originals,
    placement,
    publishing,
    recorders,
    standbys,
)
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import (
    OPERATOR,
    PROCESSOR_PREFIX,
    STATION_PREFIX,
    ApplicationEntry,
    HardwareEntry,
    HostEntry,
    LinkEntry,
    Network,
    NodeEntry,
    Takeover,
    check_network,
    check_unmistakable,
)
from entlink.runtime.config.network_file import load_network, mark_settled, save_network
from entlink.runtime.config.vault import (
    SECRET_BYTES,
    issue_secrets,
    save_credentials,
    save_keyrings,
)
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists

DEFAULT_POLICY = "entlink"
DEFAULT_RETENTION_S = 3600
# Links that share a process share its wake-ups, but also its one core.
STATION_PROCESSES = 8
LINKS_PER_STATION = (4, 150)
_MANY_LINKS_PER_CPU = 30
"""With more, a machine runs out of CPU time before one station process for four CPUs does."""


class TakeoverPlan(NamedTuple):
    settings: Takeover
    spares: Sequence[str] | None = None
    """They stand by before any other host does. None keeps the present standbys."""
    capacity: int | None = None
    tls_files: tuple[Path | None, Path | None, Path | None] = None, None, None
    """They are copied to `Layout.etcd_tls_files`."""
    user_file: Path | None = None
    standby_count: int | None = None

    def connect(self, network: Network) -> None:
        self._check_tls_files()
        if self.user_file:
            etcd.read_user(self.user_file)
        network.takeover = self.settings
        check_network(replace(network, hosts=dict.fromkeys(self.spares or (), HostEntry(1))))

    def apply_to(self, network: Network) -> None:
        self.connect(network)
        if self.spares is not None or not network.hosts:
            standbys.assign_all(network, self.spares or (), self.standby_count)
        elif self.standby_count:
            standbys.settle(network, self.standby_count)
        for entry in network.hosts.values():
            entry.capacity = self.capacity or entry.capacity

    def write_files(self, layout: Layout) -> None:
        given = (
            *zip(layout.etcd_tls_files, self.tls_files, strict=True),
            (layout.etcd_user, self.user_file),
        )
        contents = {target: files.read_bytes(source) for target, source in given if source}
        if any(not exists(at) or files.read_bytes(at) != new for at, new in contents.items()):
            contents[layout.etcd_tag] = os.urandom(8).hex().encode()
        if not exists(layout.hosts_key):
            contents[layout.hosts_key] = os.urandom(SECRET_BYTES).hex().encode()
        files.write_all(contents, files.PRIVATE)

    def _check_tls_files(self) -> None:
        (ca, certificate, key), context = self.tls_files, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if bool(certificate) != bool(key):
            raise NetworkError("give both a certificate for etcd and its key, or neither")
        try:
            if ca:
                context.load_verify_locations(ca)
        except OSError as error:
            raise NetworkError(f"{ca} is no authority's certificate: {error.strerror}") from None
        try:
            if certificate:
                context.load_cert_chain(certificate, key, password="")
        except OSError as error:
            why = f"{certificate} and {key} are no certificate and its unencrypted key"
            raise NetworkError(f"{why}: {error.strerror}") from None


def create_network(
    directory: Path,
    links: Mapping[tuple[str, str], Calibration],
    applications: Mapping[str, Iterable[str]] = MappingProxyType({}),
    *,
    weights: Mapping[str, float] = MappingProxyType({}),
    hosts: Sequence[str] = (),
    base_port: int | None = None,
    tls: bool = False,
    links_per_station: int | None = None,
    own_station: Iterable[str] = (),
    policy: str = DEFAULT_POLICY,
    retention_s: float = DEFAULT_RETENTION_S,
    processor: ProcessorSettings = DEFAULT_PROCESSOR,
    takeover: TakeoverPlan | None = None,
    records: str = "",
) -> Layout:
    """Write the network file, the secrets and the credentials.

    `applications` names each node's, and `weights` is by application name. Neighbours go on
    different `hosts` where they can, and a link's station goes on its lead's host. Each link in
    `own_station` gets a process to itself. TLS is always on beyond loopback. `records` is the
    URL of a database for the record store.
    """
    layout = Layout(directory.absolute())
    network = plan_network(
        links,
        applications,
        weights=weights,
        hosts=hosts,
        tls=tls,
        links_per_station=links_per_station,
        own_station=own_station,
        policy=policy,
        retention_s=retention_s,
        processor=processor,
    )
    recorders.add_first(network, records, _next_port, (takeover and takeover.spares) or ())
    _move_ports(network, base_port)
    if takeover:
        takeover.apply_to(network)
    directory.mkdir(parents=True, exist_ok=True)
    files.flush([layout.directory.parent])
    with files.locked(layout.directory):
        if exists(layout.network_file):
            raise NetworkError(f"{directory} already holds a network")
        network.id = new_id()
        vault = issue_secrets(network, os.urandom)
        former = layout.rotation_file, layout.given_id, layout.generations
        files.remove([*former, *layout.versions()])  # a former network's
        incarnations.begin(layout)
        save_keyrings(layout, vault.keyrings, old={})
        save_credentials(layout, network, vault)
        recorders.save_url(layout, records)
        originals.write_all([*map(layout.first_start, network.nodes), layout.anchor])
        if takeover:
            takeover.write_files(layout)
        save_network(layout, network)
        if takeover:
            publishing.publish(layout, edit=(load_network(layout), set()))
        mark_settled(layout)
    return layout


def new_id() -> str:
    return os.urandom(8).hex()


def plan_network(
    links: Mapping[tuple[str, str], Calibration],
    applications: Mapping[str, Iterable[str]] = MappingProxyType({}),
    *,
    weights: Mapping[str, float] = MappingProxyType({}),
    hosts: Sequence[str] = (),
    tls: bool = False,
    links_per_station: int | None = None,
    own_station: Iterable[str] = (),
    policy: str = DEFAULT_POLICY,
    retention_s: float = DEFAULT_RETENTION_S,
    processor: ProcessorSettings = DEFAULT_PROCESSOR,
) -> Network:
    """The same placement without any I/O. Each host's ports are numbered from 1."""
    calibrations = {link_name(*ends): calibration for ends, calibration in links.items()}
    if not links or len(calibrations) < len(links):
        raise NetworkError("a network needs a link, and at most one between any two nodes")
    if not 0 < retention_s < math.inf or (links_per_station is not None and links_per_station < 1):
        raise NetworkError("the retention time and the links per station must be positive")
    hosts = hosts or [addresses.LOOPBACK]
    counters = {addresses.machine(host): itertools.count(1) for host in hosts}
    ports = {host: counters[addresses.machine(host)] for host in hosts}
    network = Network(policy=policy, retention_s=retention_s, stations={}, nodes={}, links={})

    for name, host in placement.place(calibrations, hosts).items():
        network.nodes[name] = new_node(host, next(ports[host]), tls)
        network.nodes[name].processor = processor
    for name, apps in applications.items():
        for app in apps:
            add_application(network, name, app, weights.get(app, 1.0))

    alone = {link_name(*ends_of(link)) for link in own_station}
    size = links_per_station or default_links_per_station(len(links))
    led: dict[str, list[str]] = {host: [] for host in ports}
    for link in sorted(calibrations):
        led[network.nodes[ends_of(link)[0]].host].append(link)
    for host, led_here in led.items():
        for group in _station_groups(led_here, size, alone):
            station = f"{STATION_PREFIX}{len(network.stations)}"
            network.stations[station] = HardwareEntry(host, next(ports[host]))
            network.links.update({link: LinkEntry(station, calibrations[link]) for link in group})
    network.processors[f"{PROCESSOR_PREFIX}0"] = HardwareEntry(hosts[0], next(ports[hosts[0]]))
    network.links = dict(sorted(network.links.items()))
    check_network(network)
    return network


def new_node(host: str, port: int, tls: bool) -> NodeEntry:
    applications = {OPERATOR: ApplicationEntry(operator=True)}
    return NodeEntry(host, port, tls or not addresses.is_loopback(host), applications)


def add_application(network: Network, node: str, app: str, weight: float) -> None:
    if app == OPERATOR:
        raise NetworkError(f"the application name {OPERATOR!r} is reserved")
    if not 0 < weight < math.inf:
        raise NetworkError(f"the weight of {app!r} must be a positive number, not {weight}")
    check_unmistakable("application", app, network.node(node).applications)
    network.node(node).applications[app] = ApplicationEntry(weight)


def default_links_per_station(links: int) -> int:
    (fewest, most), cpus = LINKS_PER_STATION, len(os.sched_getaffinity(0))
    is_crowded = links > _MANY_LINKS_PER_CPU * cpus
    processes = min(max(cpus // 4, 2), STATION_PROCESSES) if is_crowded else STATION_PROCESSES
    return min(max(math.ceil(links / processes), fewest), most)


def _station_groups(links: list[str], size: int, alone: Collection[str]) -> list[list[str]]:
    """Links are dealt out in turn, so that a burst at one hub spreads over many processes."""
    shared = [link for link in links if link not in alone]
    count = -(-len(shared) // size)
    return [shared[i::count] for i in range(count)] + [[link] for link in links if link in alone]


def _next_port(network: Network, host: str) -> int:
    machine, parts = addresses.machine(host), network.parts.values()
    return 1 + max((at.port for at in parts if addresses.machine(at.host) == machine), default=0)


def _move_ports(network: Network, base_port: int | None) -> None:
    endpoints = network.parts.values()
    hosts = {endpoint.host for endpoint in endpoints}
    if base_port is None and all(map(addresses.is_loopback, hosts)):
        free = {host: addresses.free_ports(host) for host in hosts}
        for endpoint in endpoints:
            endpoint.port = next(free[endpoint.host])
        return
    first = addresses.DEFAULT_BASE_PORT if base_port is None else base_port
    count = max(endpoint.port for endpoint in endpoints)
    if not 1 <= first <= 65536 - count:
        raise NetworkError(f"{count} ports from {first} do not fit between 1 and 65535")
    for endpoint in endpoints:
        endpoint.port += first - 1
