"""What `entlink order` and `entlink receive` share: finding the node, and printing an order."""

import argparse
import math
import os
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.client.blocking import BlockingOrder, Client
from entlink.client.blocks import MeasuredPair, StoredBlock, StoredPair
from entlink.client.credential import ENVIRONMENT_VARIABLE
from entlink.client.errors import EntlinkError
from entlink.client.events import Outcome
from entlink.model.orders import Quote
from entlink.model.physics import Basis, X, Y, Z

_NAMED_BASES = {"X": X, "Y": Y, "Z": Z}
_BELL_SYMBOLS = ("Φ+", "Φ−", "Ψ+", "Ψ−")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    who = parser.add_mutually_exclusive_group()
    who.add_argument(
        "--as", dest="who", metavar="NODE/APP", help="use this credential of the network's folder"
    )
    who.add_argument("--credential", type=Path, metavar="FILE", help="default: $ENTLINK_CREDENTIAL")
    add_directory(parser)
    parser.add_argument(
        "--bases",
        type=_parse_bases,
        default=(Z, X),
        help="for measured pairs: X, Y, Z or THETA[:PHI] in degrees, with commas (default: Z,X)",
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object a line")


@contextmanager
def connected(args: argparse.Namespace) -> Iterator[Client]:
    path = args.credential
    if args.who:
        node, _, app = args.who.partition("/")
        if not app:
            raise CommandError(f"--as takes NODE/APP, not {args.who!r}")
        path = layout_of(args).credential(node, app)
    elif not path and not os.environ.get(ENVIRONMENT_VARIABLE):
        raise CommandError(f"say who you are: --as, --credential or ${ENVIRONMENT_VARIABLE}")
    try:
        with Client(path) as client:
            yield client
    except EntlinkError as error:
        raise CommandError(str(error)) from error


class Printer:
    """Writes whole lines, from any thread."""

    def __init__(self, *, as_json: bool) -> None:
        self._as_json = as_json
        self._lock = threading.Lock()

    def say(self, kind: str, text: str, **fields: object) -> None:
        self._write([_json(kind, fields) if self._as_json else text])

    def quote(self, quote: Quote) -> None:
        verdict = f"refused: {quote.reason}" if quote.reason else "would be admitted"
        lines = [f"{verdict}, with a chance of {quote.chance:.4g}"]
        if quote.retry_after_ms is not None:
            lines.append(f"  try again in {quote.retry_after_ms:.0f} ms")
        for offer in quote.counter_offers:
            lines.append(f"  or ask for {offer.terms} (chance {offer.chance:.4g})")
        kind = "refused" if quote.reason else "quote"
        self.say(kind, "\n".join(lines), **msgspec.structs.asdict(quote))

    def follow(self, client: Client, order: BlockingOrder[Any]) -> Outcome:
        """Print an order's pairs and its outcome. Stored qubits are released at once."""
        for block in order:
            if isinstance(block, StoredBlock):
                client.release(block)
            self._write([self._pair(pair) for pair in block])
        outcome = order.outcome()
        for run in order.void:
            text = f"{order.name}: the other end lost {run.first_pair} to {run.last_pair}"
            self.say("void", text, order=order.name, **msgspec.structs.asdict(run))
        text = f"{order.name} {outcome}"
        self.say("outcome", text, order=order.name, state=outcome.state, reason=outcome.reason)
        return outcome

    def _pair(self, pair: StoredPair | MeasuredPair) -> str:
        if self._as_json:
            return _json("pair", msgspec.structs.asdict(pair) | {"bell": pair.bell.name})
        if isinstance(pair, StoredPair):
            detail = "lost" if pair.lost else f"fidelity ≥ {math.floor(pair.fidelity * 1e3) / 1e3}"
        else:
            detail = f"{_basis_name(pair.basis)} {pair.outcome}" if pair.basis else "lost"
        return f"{pair.id}  {_BELL_SYMBOLS[pair.bell]}  {detail}"

    def _write(self, lines: list[str]) -> None:
        with self._lock:
            sys.stdout.write("\n".join(lines) + "\n")
            sys.stdout.flush()


def _json(kind: str, fields: dict[str, object]) -> str:
    return msgspec.json.encode({"type": kind, **fields}).decode()


def _basis_name(basis: Basis) -> str:
    for name, named in _NAMED_BASES.items():
        if basis == named:
            return name
    return f"{math.degrees(basis.theta):g}:{math.degrees(basis.phi):g}"


def _parse_bases(text: str) -> tuple[Basis, ...]:
    return tuple(_NAMED_BASES.get(item.upper()) or _parse_angles(item) for item in text.split(","))


def _parse_angles(text: str) -> Basis:
    theta, _, phi = text.partition(":")
    with suppress(ValueError):
        return Basis(math.radians(float(theta)), math.radians(float(phi or 0)))
    raise argparse.ArgumentTypeError(f"{text!r} is not X, Y, Z or THETA[:PHI] in degrees")
