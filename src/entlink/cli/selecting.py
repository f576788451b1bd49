"""The options by which commands select orders from the record store."""

import argparse
import re
import sys
from contextlib import suppress
from datetime import UTC

from entlink.cli.errors import CommandError
from entlink.cli.times import read_time
from entlink.model.names import NAME_PATTERN, ends_of, link_name
from entlink.monitor.forms import moment
from entlink.monitor.records import lacking_links, pages
from entlink.monitor.usage_report import some
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.recorder.asking import BlockingStoreClient, NoStore
from entlink.wire.queries import (
    END_HOUR,
    FIRST_HOUR,
    GetLevels,
    GetUsage,
    LevelsAnswer,
    ListWindows,
    Selection,
    UsageAnswer,
    WindowsAnswer,
)
from entlink.wire.usage import HOUR_S

_EXAMPLES = "2027-01, 2027-01-08, 2027-01-08T17 or 2027-01-08T00+01:00"


def add_period(parser: argparse.ArgumentParser) -> None:
    first = f"the first hour, such as {_EXAMPLES}"
    last = "the first hour to leave out"
    parser.add_argument("--since", type=_hour, default=FIRST_HOUR, metavar="TIME", help=first)
    parser.add_argument("--until", type=_hour, default=END_HOUR, metavar="TIME", help=last)


def add_filters(parser: argparse.ArgumentParser) -> None:
    add_period(parser)
    for option, metavar, text in (
        ("--app", "[NODE/]APP", "only the orders that this application placed"),
        ("--receiver", "APP", "only the orders that this application received"),
        ("--link", "A:B", "only this link, even if it has been removed"),
        ("--node", "NODE", "only this node's links"),
    ):
        text += "; can be repeated"
        parser.add_argument(option, action="append", default=[], metavar=metavar, help=text)


def add_forms(parser: argparse.ArgumentParser, json: str = "print one JSON object") -> None:
    forms = parser.add_mutually_exclusive_group()
    forms.add_argument("--csv", action="store_true", help="print CSV")
    forms.add_argument("--json", action="store_true", help=json)


def period_of(args: argparse.Namespace) -> tuple[int, int]:
    if args.since >= args.until:
        raise CommandError("--until must be later than --since, as its own hour is left out")
    return args.since, args.until


def selection_of(args: argparse.Namespace) -> Selection:
    for name in (*(part for app in args.app for part in app.split("/", 1)), *args.receiver):
        if not re.match(NAME_PATTERN, name):
            raise CommandError(f"{name!r} cannot be the name of a node or an application")
    for link in (link for link in args.link if not link.isascii()):
        raise CommandError(f"the network has never had a link {link!r}")
    links = tuple(link_name(*ends_of(link)) if ":" in link else link for link in args.link)
    return Selection(*period_of(args), links, (*args.node,), (*args.app,), (*args.receiver,))


def check_names(of: Selection, network: Network, store: BlockingStoreClient) -> None:
    """An earlier or edited network file may lack a link or an application that the store has."""
    known = {*network.links, *network.removals}
    if not (known >= {*of.links} and network.nodes.keys() >= {*of.nodes}):
        with suppress(NoStore):
            known |= {each.link for each in store.ask(GetUsage(has_rows=False), UsageAnswer).links}
    for link in sorted({*of.links} - known):
        raise CommandError(f"the network has never had a link {link!r}")
    for node in sorted({*of.nodes} - {end for link in known for end in ends_of(link)}):
        network.node(node)
    present = {
        name
        for node, entry in (network.nodes.items() if of.apps or of.receivers else ())
        for app in entry.applications
        for name in (app, f"{node}/{app}")
    }
    for name in sorted({*of.apps, *of.receivers} - present):
        roles = Selection(apps=(name,)), Selection(receivers=(name,))
        if not any(_has_records(store, role) for role in roles):
            raise CommandError(
                f"the network has no application {name!r}, and the store has no records of one"
            )


def _has_records(store: BlockingStoreClient, of: Selection) -> bool:
    """Old usage has no service levels, and a refused order or a window is no usage."""
    levels = (each for page in pages(store, GetLevels(of), LevelsAnswer) for each in page.levels)
    return (
        any(page.rows for page in pages(store, GetUsage(of, "total", limit=1), UsageAnswer))
        or any(level.asked for level in levels)
        or any(page.rows for page in pages(store, ListWindows(of, limit=1), WindowsAnswer))
    )


def doubts_about(
    of: Selection, layout: Layout, store: BlockingStoreClient, *, with_refusals: bool = False
) -> list[str]:
    """Checks the names, and says if the store may lack some of the selected orders."""
    first = store.client.recorder
    check_names(of, network := load_network(layout), store)
    if not (lacking := lacking_links(store, of, network.links, with_refusals=with_refusals)):
        if first and first is not store.client.recorder:
            return [f"{first.name} failed before it had said whether it lacks orders. Ask again."]
        return []
    if with_refusals and not lacking_links(store, of, network.links):
        silent = some(sorted(store.client.unanswered))
        why = f", as these do not answer: {silent}" if silent else ""
        return [f"The store may lack refusals on {some(lacking)}{why}."]
    return [f"The store may lack orders of {some(lacking)}. `entlink usage` says when, and why."]


def doubts_before(hour: int, of: Selection) -> list[str]:
    if hour <= of.since:
        return []
    return [f"The store may have only the usage of orders from before {moment(hour * HOUR_S)}."]


def told(doubts: list[str]) -> int:
    """Returns the exit status."""
    for doubt in doubts:
        print(doubt, file=sys.stderr)
    return int(bool(doubts))


def _hour(text: str) -> int:
    try:
        time = read_time(text)
    except ValueError:
        message = f"{text!r} is no time such as {_EXAMPLES}"
        raise argparse.ArgumentTypeError(message) from None
    hour, rest_s = divmod(time.replace(tzinfo=time.tzinfo or UTC).timestamp(), HOUR_S)
    if rest_s:
        raise argparse.ArgumentTypeError(f"usage is kept by whole hours of UTC, and {text} is none")
    return int(hour)
