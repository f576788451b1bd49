"""What the commands that question running nodes share."""

import argparse
import math
from contextlib import suppress

import msgspec

from entlink.cli.options import add_directory
from entlink.monitor.probe import DEFAULT_TIMEOUT_S

SHORTEST_S = 0.05


def add_network_options(parser: argparse.ArgumentParser) -> None:
    add_directory(parser)
    parser.add_argument(
        "--timeout",
        type=seconds,
        default=DEFAULT_TIMEOUT_S,
        metavar="SECONDS",
        help="a node that is silent for this long counts as down (default: %(default)g)",
    )


def seconds(text: str) -> float:
    with suppress(ValueError):
        if SHORTEST_S <= float(text) < math.inf:
            return float(text)
    raise argparse.ArgumentTypeError(f"{text!r} is not a number of seconds, {SHORTEST_S} or more")


def as_json(value: object) -> str:
    return msgspec.json.encode(value).decode()
