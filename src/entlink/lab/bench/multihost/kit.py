"""A kit is the folder that one host needs for one replay: the plan, scenario and its secrets."""

import os
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.multihost.moves import node_hosts, station_hosts
from entlink.lab.bench.settings import Settings, create_network_for
from entlink.lab.scenario import Scenario, write_scenario
from entlink.runtime.config import addresses, files
from entlink.runtime.config.export import export_hosts
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.setup import TakeoverPlan

FIRST_FOLDER = "first_folder"
"""No host name has an underscore."""


class ReplayPlan(files.Versioned):
    """The same on every host. It holds no secrets."""

    run: str
    """Random, so that the records of different replays cannot be mixed."""
    title: str
    hosts: list[str]
    beacon_port: int
    settings: Settings
    node_hosts: dict[str, str]
    station_hosts: dict[str, str]
    """By link."""
    application_hosts: dict[str, str]
    """By node."""

    def nodes_used_from(self, host: str) -> list[str]:
        """The nodes whose applications run on a host."""
        return [node for node, where in self.application_hosts.items() if where == host]


class Manifest(files.Versioned):
    plan: ReplayPlan
    host: str
    beacon_key: bytes


@dataclass(frozen=True)
class Kit:
    folder: Path

    @property
    def manifest(self) -> Path:
        return self.folder / "kit.json"

    @property
    def scenario(self) -> Path:
        return self.folder / "scenario"

    @property
    def layout(self) -> Layout:
        return Layout(self.folder.absolute() / "network")


def prepare(
    title: str,
    scenario: Scenario,
    settings: Settings,
    working: Sequence[str],
    base_port: int | None,
    folder: Path,
    takeover: TakeoverPlan | None = None,
    expendable: Collection[str] = (),
    records: str = "",
) -> list[Kit]:
    """Write a kit for each host, in a subfolder of its name, and the network's first folder.

    The applications of an `expendable` host run on their nodes' standbys, and so outlive it.
    """
    hosts = [*working, *(takeover.spares or () if takeover else ())]
    kits, first = [Kit(folder / host) for host in hosts], folder / FIRST_FOLDER
    if expendable and not (takeover and set(expendable) <= set(working)):
        raise BenchError("--expendable needs --etcd, and names some of --hosts")
    if len(set(hosts)) < len(hosts) or len(working) > len(scenario.nodes):
        raise BenchError("name each host once, and no more hosts than the scenario has nodes")
    if any(not host or "/" in host or host.startswith(".") for host in hosts):
        raise BenchError("each host must be a host name or an IP address")
    if taken := [*filter(Path.exists, (*(kit.folder for kit in kits), first))]:
        raise BenchError(f"{taken[0]} exists; each replay needs new kits")
    layout = create_network_for(scenario, first, settings, working, base_port, takeover, records)
    network = load_network(layout)
    ports = [part.port for part in network.parts.values()]
    beacon_port = max(*ports, *(entry.port for entry in network.hosts.values())) + 1
    if base_port is None and addresses.is_loopback(hosts[0]):
        beacon_port = next(addresses.free_ports(min(hosts)))  # as the parts' ports were found
    plan = ReplayPlan(
        run=os.urandom(8).hex(),
        title=title,
        hosts=hosts,
        beacon_port=beacon_port,
        settings=settings,
        node_hosts=node_hosts(network),
        station_hosts=station_hosts(network),
        application_hosts={
            name: next((host for host in node.hosts if host not in expendable), node.host)
            for name, node in network.nodes.items()
        },
    )
    key = os.urandom(32)
    export_hosts(layout, {kit.folder.name: kit.layout.directory for kit in kits})
    write_scenario(scenario, kits[0].scenario)
    for kit in kits[1:]:
        kit.scenario.mkdir()
        for file in kits[0].scenario.iterdir():
            files.link_or_copy(file, kit.scenario / file.name, files.PUBLIC)
    for host, kit in zip(hosts, kits, strict=True):
        files.write_private({kit.manifest: Manifest(plan, host, key)})
    return kits
