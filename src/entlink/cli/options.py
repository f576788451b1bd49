"""Options that several commands share."""

import argparse
import os
from pathlib import Path

from entlink.runtime.layout import Layout


def add_directory(parser: argparse.ArgumentParser) -> None:
    """`args.dir` is the network's folder."""
    parser.add_argument(
        "-d",
        "--dir",
        type=Path,
        default=Path(os.environ.get("ENTLINK_DIR", "network")),
        help="the network's folder (default: $ENTLINK_DIR, or ./network)",
    )


def layout_of(args: argparse.Namespace) -> Layout:
    return Layout(args.dir.absolute())


def add_simulator_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--seed",
        type=int,
        help="seed the simulator, whose outcomes are then not secret (default: a random seed)",
    )
    parser.add_argument(
        "--truth",
        action="store_true",
        help="keep the simulator's record for an audit in DIR/truth; it grows without bound",
    )
