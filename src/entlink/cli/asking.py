"""What the commands that question running nodes share."""

import argparse

import msgspec

from entlink.cli import numbers
from entlink.cli.options import add_directory
from entlink.monitor.probe import DEFAULT_TIMEOUT_S


def add_network_options(parser: argparse.ArgumentParser) -> None:
    add_directory(parser)
    parser.add_argument(
        "--timeout",
        type=numbers.seconds,
        default=DEFAULT_TIMEOUT_S,
        metavar="SECONDS",
        help="a node that is silent for this long counts as down (default: %(default)g)",
    )


def as_json(value: object) -> str:
    return msgspec.json.encode(value).decode()
