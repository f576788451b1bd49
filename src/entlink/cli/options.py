"""Options that several commands share."""

import argparse
import os
import sys
from contextlib import suppress
from pathlib import Path

from entlink.cli.errors import CommandError
from entlink.runtime.config.layout import Layout
from entlink.system.paths import exists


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
    layout = Layout(args.dir.absolute())
    if not exists(layout.network_file):
        raise CommandError(
            f"{args.dir} holds no network: give --dir, or make one with `entlink up LINKS_CSV`"
        )
    return layout


def first_layout_of(args: argparse.Namespace) -> Layout:
    """Only one folder may number the incarnations, or two hosts could get the same."""
    if (layout := layout_of(args)).is_exported:
        raise CommandError(f"{args.dir} was exported: do this in the network's first folder")
    return layout


def confirm(question: str) -> bool:
    if not sys.stdin.isatty():
        raise CommandError("there is no terminal to ask on: add --yes to make these changes")
    with suppress(EOFError):
        return input(f"{question} [y/N] ").strip().lower() in ("y", "yes")
    return False


def credential_of(args: argparse.Namespace, node: str, app: str) -> Path:
    """A folder may hold credentials alone, so the network file only explains a missing one."""
    path = Layout(args.dir).credential(node, app)
    if not exists(path):
        # Imported here, as it would slow every `entlink order`.
        from entlink.runtime.config.network_file import load_network

        if app not in load_network(layout_of(args)).node(node).applications:
            raise CommandError(f"{node} has no application {app!r}: see `entlink app add --help`")
    return path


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
