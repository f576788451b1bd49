"""Replace every link secret, token and certificate while the network runs.

prepare   nodes accept the new secrets too, and credentials trust the new certificates too
switch    links, credentials and nodes use the new ones
retire    the old ones stop working

Before the next phase, every machine must have the new files and have run `entlink reload`, and
every application must have its rewritten credential.
"""

import argparse

from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.runtime.config.rotation import Phase, rotate


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("phase", choices=[phase.value for phase in Phase])
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    announce(layout, rotate(layout, Phase(args.phase)))
    return 0
