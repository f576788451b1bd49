"""Write a network's files from a links.csv: the network file, secrets and credentials.

entlink init links.csv --app sensor --app n0001/key --weight key=3
entlink init links.csv --hosts 10.0.0.1,10.0.0.2
entlink init links.csv --hosts 10.0.0.1,10.0.0.2 --standby 10.0.0.3 --etcd https://10.0.0.9:2379
"""

import argparse
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from entlink.cli import numbers, takeover
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory
from entlink.lab.scenario import ScenarioError, read_links
from entlink.model.physics import Calibration
from entlink.monitor.table import exposure
from entlink.policy import policies
from entlink.runtime import setup
from entlink.runtime.config import addresses
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.placement import exposed_links
from entlink.runtime.config.recorders import share_a_host, without_secrets
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder.stores import try_database

DEFAULT_APP = "app"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("links", type=Path, metavar="LINKS_CSV")
    add_directory(parser)
    add_setup_options(parser)


def add_setup_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("setting up")
    group.add_argument(
        "--app",
        action="append",
        metavar="[NODE/]NAME",
        help=f"an application at one node or at all; repeatable (default: {DEFAULT_APP!r} at all)",
    )
    group.add_argument(
        "--weight",
        action="append",
        type=_weight,
        metavar="NAME=W",
        help="an application's share of a contested link, relative to 1; repeatable",
    )
    group.add_argument(
        "--hosts",
        type=takeover.words,
        metavar="HOST,...",
        help="spread the nodes over these names or addresses, neighbours apart (default: loopback)",
    )
    group.add_argument(
        "--base-port",
        type=int,
        metavar="PORT",
        help=f"each host's first port (default: free ones on loopback, else from "
        f"{addresses.DEFAULT_BASE_PORT})",
    )
    group.add_argument(
        "--tls", action="store_true", default=None, help="use TLS for clients on loopback too"
    )
    group.add_argument(
        "--links-per-station",
        type=int,
        metavar="N",
        help="links in one station process (default: {} to {}, by the network's size)".format(
            *setup.LINKS_PER_STATION
        ),
    )
    group.add_argument(
        "--policy", choices=policies.NAMES, help=f"scheduling (default: {setup.DEFAULT_POLICY})"
    )
    group.add_argument(
        "--retention",
        type=float,
        metavar="SECONDS",
        help=f"how long a finished order can be looked up (default: {setup.DEFAULT_RETENTION_S})",
    )
    group.add_argument(
        "--records",
        metavar="URL",
        help="keep the records in this postgresql:// database (default: in two SQLite files)",
    )
    takeover.add_takeover_options(parser)


def unmet_options(args: argparse.Namespace, network: Network) -> list[str]:
    """The set-up options that were given, and that do not describe this network."""
    nodes, parts = network.nodes, network.parts.values()
    apps = [item for node in nodes.values() for item in node.applications.items()]
    met = {
        "app": all(
            node in nodes and nodes[node].applications.keys() >= {*names}
            for node, names in _applications(args.app or (), nodes).items()
        ),
        "weight": all(
            {entry.weight for app, entry in apps if app == name} == {weight}
            for name, weight in dict(args.weight or ()).items()
        ),
        "hosts": [*dict.fromkeys(node.host for node in nodes.values())]
        == [*dict.fromkeys(args.hosts or ())][: len(nodes)],
        "base_port": args.base_port == min(part.port for part in parts),
        "tls": all(node.tls for node in nodes.values()),
        "links_per_station": all(
            size <= (args.links_per_station or 0)
            for size in Counter(link.station for link in network.links.values()).values()
        ),
        "policy": args.policy == network.policy,
        "retention": args.retention == network.retention_s,
        "records": bool(args.records)
        and without_secrets(args.records) in (at.database for at in network.recorders.values()),
        **dict.fromkeys(takeover.OPTIONS, False),
    }
    given = (name for name in met if getattr(args, name) is not None)
    return [f"--{name.replace('_', '-')}" for name in given if not met[name]]


def run(args: argparse.Namespace) -> int:
    layout = create(args)
    network = load_network(layout)
    print(f"Wrote {args.dir}: {describe(network)}.")
    warn_of_exposed_links(network)
    return 0


def create(args: argparse.Namespace) -> Layout:
    links = read_calibrations(args.links)
    nodes = sorted({end for ends in links for end in ends})
    applications = _applications(args.app or [DEFAULT_APP], nodes)
    weights = dict(args.weight or ())
    if unknown := weights.keys() - {app for apps in applications.values() for app in apps}:
        raise CommandError(f"--weight names {min(unknown)!r}, which no --app does")
    check_database(args.records, is_here=all(map(addresses.is_loopback, args.hosts or ())))
    return setup.create_network(
        args.dir,
        links,
        applications,
        weights=weights,
        hosts=args.hosts or (),
        base_port=args.base_port,
        tls=bool(args.tls),
        links_per_station=args.links_per_station,
        policy=args.policy or setup.DEFAULT_POLICY,
        retention_s=setup.DEFAULT_RETENTION_S if args.retention is None else args.retention,
        takeover=takeover.plan_of(args),
        records=args.records or "",
    )


def check_database(url: str | None, network: str = "", *, is_here: bool) -> None:
    """A recorder on another machine may reach a database that this one cannot."""
    if url is not None:
        without_secrets(url)
        try:
            try_database(url, network)
        except NetworkError as error:
            if is_here:
                raise
            print(f"From this machine, {error}.", file=sys.stderr)


def read_calibrations(path: Path) -> dict[tuple[str, str], Calibration]:
    try:
        return {(link.a, link.b): link.calibration for link in read_links(path)}
    except ScenarioError as error:
        raise CommandError(str(error)) from error


def describe(network: Network) -> str:
    return numbers.counted(
        node=len(network.nodes), link=len(network.links), station=len(network.stations)
    )


def name_new_stores(before: Network, after: Network) -> None:
    for name in sorted(after.recorders.keys() - before.recorders.keys()):
        print(f"{name} is added on {after.recorders[name].host}, so that two hosts have the bills.")


def warn_of_exposed_links(network: Network) -> None:
    if links := exposed_links(network):
        print(exposure(links))
    if share_a_host(network):
        print("All record stores are on one host, so its loss would lose the bills: move one.")


def _applications(options: Iterable[str], nodes: Iterable[str]) -> dict[str, list[str]]:
    applications: dict[str, list[str]] = {}
    for text in options:
        node, _, app = text.rpartition("/")
        for name in [node] if node else nodes:
            applications.setdefault(name, []).append(app)
    return applications


def _weight(text: str) -> tuple[str, float]:
    name, _, weight = text.partition("=")
    try:
        return name, float(weight)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not NAME=NUMBER") from None
