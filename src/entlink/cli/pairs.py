"""What `entlink order` and `entlink receive` share: who they are, and how they measure."""

import argparse
import math
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, credential_of
from entlink.cli.printer import NAMED_BASES
from entlink.cli.signals import tidying_on_signals
from entlink.client.blocking import Client
from entlink.client.credential import ENVIRONMENT_VARIABLE
from entlink.client.errors import EntlinkError
from entlink.model.physics import Basis
from entlink.wire.client_messages import DEFAULT_BASES


def add_caller(parser: argparse.ArgumentParser) -> None:
    who = parser.add_mutually_exclusive_group()
    who.add_argument(
        "--as", dest="who", metavar="NODE/APP", help="use this credential of the network's folder"
    )
    who.add_argument("--credential", type=Path, metavar="FILE", help="default: $ENTLINK_CREDENTIAL")
    add_directory(parser)
    parser.add_argument("--json", action="store_true", help="print one JSON object a line")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_caller(parser)
    parser.add_argument(
        "--bases",
        type=_parse_bases,
        default=DEFAULT_BASES,
        help="for measured pairs: X, Y, Z or THETA[:PHI] in degrees, with commas (default: Z,X)",
    )


@contextmanager
def connected(args: argparse.Namespace) -> Iterator[Client]:
    path = args.credential
    if args.who:
        node, _, app = args.who.partition("/")
        if not app:
            raise CommandError(f"--as takes NODE/APP, not {args.who!r}")
        path = credential_of(args, node, app)
    elif not path and not os.environ.get(ENVIRONMENT_VARIABLE):
        raise CommandError(f"say who you are: --as, --credential or ${ENVIRONMENT_VARIABLE}")
    try:
        with tidying_on_signals(), Client(path) as client:
            yield client
    except EntlinkError as error:
        raise CommandError(str(error)) from error


def _parse_bases(text: str) -> tuple[Basis, ...]:
    return tuple(NAMED_BASES.get(item.upper()) or _parse_angles(item) for item in text.split(","))


def _parse_angles(text: str) -> Basis:
    theta, _, phi = text.partition(":")
    with suppress(ValueError):
        return Basis(math.radians(float(theta)), math.radians(float(phi or 0)))
    raise argparse.ArgumentTypeError(f"{text!r} is not X, Y, Z or THETA[:PHI] in degrees")
