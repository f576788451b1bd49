"""Remove a node from a network's files, with its links, secrets and credentials.

`entlink reload` then stops it, and the open orders of its links fail. Its disk stays.
"""

import argparse

from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.runtime.config import changes


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("node")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    announce(layout, changes.remove_node(layout, args.node))
    return 0
