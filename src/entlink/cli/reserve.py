"""Reserve a window on the link to a neighbouring node, or list or cancel windows.

entlink reserve --as a/sensor b --pairs-per-s 80 --qubits 8 --start 2027-01-11T14:00+01:00 --for 1h
entlink reserve --as a/sensor --list
entlink reserve --as a/operator --cancel --id a/sensor/night

Exits with 0 if that is done, and 1 if the window is refused, has ended, or is not found.
"""

import argparse
import csv
import sys
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import msgspec

from entlink.cli import numbers, pairs
from entlink.cli.errors import CommandError
from entlink.cli.numbers import plain
from entlink.cli.printer import Printer
from entlink.cli.times import read_time
from entlink.client.blocking import Client
from entlink.client.calls.windows import Window
from entlink.client.errors import InvalidRequest, Refused
from entlink.model.orders import Quote, Reason
from entlink.monitor.columns import columns
from entlink.monitor.forms import as_text, moment
from entlink.monitor.meanings import meaning


def add_arguments(parser: argparse.ArgumentParser) -> None:
    pairs.add_caller(parser)
    add = parser.add_argument
    add("peer", nargs="?", metavar="PEER", help="with --list or --cancel, the default is all")
    add("--pairs-per-s", type=numbers.positive, metavar="RATE")
    add("--qubits", type=int, default=0, metavar="N", help="for stored pairs (default: 0)")
    add("--start", type=_time, metavar="TIME", help="with its zone (default: now)")
    add("--for", dest="length_s", type=numbers.duration_s, metavar="TIME", help="such as 90min")
    add("--id", help="orders name it with --window (default: random)")
    actions = parser.add_mutually_exclusive_group()
    actions.add_argument("--list", action="store_true", help="your windows, or those of --id")
    actions.add_argument("--cancel", action="store_true", help="end the windows of --id")


def run(args: argparse.Namespace) -> int:
    if args.cancel and not args.id:
        raise CommandError("--cancel needs --id")
    if not (args.list or args.cancel or (args.peer and args.pairs_per_s and args.length_s)):
        raise CommandError("a window needs a PEER, --pairs-per-s and --for")
    with pairs.connected(args) as client:
        if args.list or args.cancel:
            call = client.cancel_window if args.cancel else client.windows
            show(found := call(args.id, peer=args.peer), is_json=args.json)
            return int(bool(args.id) and not found)
        start = args.start or _earlier_start(client, args) or datetime.now(UTC)
        end = start + timedelta(seconds=min(args.length_s, 1e9))
        terms = {"pairs_per_s": args.pairs_per_s, "qubits": args.qubits, "id": args.id}
        try:
            window = client.reserve(args.peer, start=start, end=end, **terms)
        except Refused as refusal:
            quote, printer = refusal.quote, Printer(as_json=args.json)
            text = f"{refusal}\n  That is because {_why(quote)}."
            printer.say("refused", text, quote=quote, free_start=refusal.free_start)
            return 1
    show([window], is_json=args.json)
    return int(bool(window.ended))


def _earlier_start(client: Client, args: argparse.Namespace) -> datetime | None:
    """A repeat that names no start means that of the window which it has made, if that is on."""
    now, found = datetime.now(UTC), list[Window]()
    with suppress(InvalidRequest):  # `reserve` says what is wrong.
        found = client.windows(args.id, peer=args.peer) if args.id else []
    starts = (each.start for each in found if not each.ended and each.start <= now < each.end)
    return next(starts, None)


def show(windows: Sequence[Window], *, is_json: bool, is_csv: bool = False) -> None:
    headings, text = Window.__struct_fields__, as_text if is_csv else str
    rows = [
        [text(w.name), text(w.peer), plain(w.pairs_per_s), str(w.qubits), *_when(w), w.ended or ""]
        for w in windows
    ]
    if is_json:
        sys.stdout.writelines(f"{msgspec.json.encode(window).decode()}\n" for window in windows)
    elif is_csv:
        csv.writer(sys.stdout, lineterminator="\n").writerows([headings, *rows])
    else:
        print("\n".join(columns([*map(str.upper, headings)], rows)) or "No window matches.")


def _when(window: Window) -> tuple[str, str]:
    return moment(window.start.timestamp()), moment(window.end.timestamp())


def _why(quote: Quote) -> str:
    if quote.reason is Reason.HOPELESS or quote.reason is None:
        return "the link makes fewer pairs than that"
    return meaning(quote.reason, quote.cause, quote.limit)


def _time(text: str) -> datetime:
    with suppress(ValueError):
        if (time := read_time(text)).tzinfo and time.year < 9000:
            return time
    raise argparse.ArgumentTypeError(f"{text!r} is no time with a zone, such as 2027-01-11T14:00Z")
