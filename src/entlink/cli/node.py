"""Run one node in the foreground. It needs DIR/network.json and DIR/secrets/NAME.json.

It logs to standard error. SIGTERM stops it, and SIGHUP reloads those files.
"""

import argparse

from entlink.cli.options import add_directory, layout_of
from entlink.runtime.config.network import check_name
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.part import run_part


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    check_name("node", args.name)
    run_part(layout_of(args), args.name, PartOptions())
    return 0
