"""Run the process of one station, device or processor, with its driver, in the foreground.

It needs DIR/network.json and DIR/secrets/NAME.json, and logs to standard error. SIGTERM stops
it, and SIGHUP reloads those files.
"""

import argparse

from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, add_simulator_options, layout_of
from entlink.runtime.config.network import is_node
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.part import run_part


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", help="such as station.0 or device.0, or a link for its station")
    add_directory(parser)
    add_simulator_options(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    name = load_network(layout).part_for(args.name)
    if is_node(name):
        raise CommandError(f"{name} is a node")
    run_part(layout, name, PartOptions(args.seed, args.truth))
    return 0
