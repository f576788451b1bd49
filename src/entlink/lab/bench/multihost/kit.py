"""A kit is the folder that one host needs for one replay: the plan, scenario and its secrets."""

import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from entlink.lab.bench.errors import BenchError
from entlink.lab.bench.settings import Settings, create_network_for
from entlink.lab.scenario import Scenario, write_scenario
from entlink.runtime.config import addresses, files
from entlink.runtime.config.export import export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network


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
    hosts: Sequence[str],
    base_port: int | None,
    folder: Path,
) -> list[Kit]:
    """Write a kit for each host, in a subfolder of its name."""
    kits = [Kit(folder / host) for host in hosts]
    if len(set(hosts)) < len(hosts) or len(hosts) > len(scenario.nodes):
        raise BenchError("name each host once, and no more hosts than the scenario has nodes")
    if any(not host or "/" in host or host.startswith(".") for host in hosts):
        raise BenchError("each host must be a host name or an IP address")
    if taken := [kit.folder for kit in kits if kit.folder.exists()]:
        raise BenchError(f"{taken[0]} exists; each replay needs new kits")
    with TemporaryDirectory() as scratch:
        layout = create_network_for(scenario, Path(scratch), settings, hosts, base_port)
        network = load_network(layout)
        beacon_port = max(part.port for part in network.parts.values()) + 1
        if base_port is None and addresses.is_loopback(hosts[0]):
            beacon_port = next(addresses.free_ports(min(hosts)))  # as the parts' ports were found
        plan = ReplayPlan(
            run=os.urandom(8).hex(),
            title=title,
            hosts=list(hosts),
            beacon_port=beacon_port,
            settings=settings,
            node_hosts={name: node.host for name, node in network.nodes.items()},
            station_hosts={n: network.stations[e.station].host for n, e in network.links.items()},
        )
        key = os.urandom(32)
        for host, kit in zip(hosts, kits, strict=True):
            export_host(layout, host, kit.layout.directory)
            write_scenario(scenario, kit.scenario)
            files.write_private({kit.manifest: Manifest(plan, host, key)})
    return kits
