"""Show or set up the nodes' processors. docs/programs.md is the guide.

entlink processor list
entlink processor set --qubits 16 --decay-ms 2000 --two-qubit-error 0.01
entlink processor set --node a --show-states
entlink processor use nv a
"""

import argparse
from typing import Any

from msgspec.structs import astuple

from entlink.cli import numbers
from entlink.cli.driver import add_driver_options
from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.model.processor import ProcessorSettings
from entlink.monitor.columns import columns
from entlink.runtime.config import changes
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.processors import processor_of
from entlink.runtime.drivers.loading import Driver

_FIELDS = ProcessorSettings.__struct_fields__


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True)
    show = actions.add_parser("list", help="show each node's processor and its settings")
    add = actions.add_parser("add", help="give processors to a network from before 0.4.0")
    change = actions.add_parser(
        "set",
        help="change settings; a node's qubits are lost when it takes them on",
        argument_default=argparse.SUPPRESS,
    )
    option = change.add_argument
    option("--node", action="append", default=[], help="repeatable (default: every node)")
    option("--qubits", type=int, metavar="N", help="how many the processor holds")
    option("--qubits-per-application", type=int, metavar="N", help="how many of them one may have")
    option("--hold-s", type=float, metavar="SECONDS", help="how long an unused qubit is kept")
    option("--decay-ms", type=_decay, metavar="MS", help="as for a link, or `none`")
    for size in ("one", "two"):
        option(f"--{size}-qubit-error", type=float, metavar="CHANCE", help="of such a gate")
    option(
        "--show-states",
        action=argparse.BooleanOptionalAction,
        help="let programs read states, which ends the secrecy of all qubits in them",
    )
    use = actions.add_parser("use", help="put a node's processor on a driver")
    use.add_argument("driver", metavar="DRIVER")
    use.add_argument("node", metavar="NODE")
    add_driver_options(use)
    for action in (show, add, change, use):
        add_directory(action)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    if args.action == "list":
        _list(load_network(layout))
    elif args.action == "add":
        announce(layout, changes.add_processors(layout))
    elif args.action == "use":
        Driver(args.driver).require("processor")
        announce(layout, changes.use_processor(layout, args.node, args.driver, dict(args.option)))
    elif settings := {name: getattr(args, name) for name in _FIELDS if name in args}:
        announce(layout, changes.set_processors(layout, args.node, settings))
    else:
        raise CommandError("name a setting to change, such as --qubits 16")
    return 0


def _list(network: Network) -> None:
    rows = [
        [node, processor_of(network, node) or "none", *map(_shown, astuple(entry.processor))]
        for node, entry in sorted(network.nodes.items())
    ]
    print(*columns([name.upper() for name in ("node", "part", *_FIELDS)], rows), sep="\n")


def _shown(value: Any) -> str:
    return str(value).lower() if value is None or isinstance(value, bool) else numbers.plain(value)


def _decay(text: str) -> float | None:
    try:
        return None if text == "none" else float(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is neither a number nor `none`") from None
