"""Show what each application has used of each link: orders, pairs and qubit time.

entlink usage                                          every hour on record
entlink usage --since 2027-01 --until 2027-02 --per total --csv      January's bills

An order counts for the application that placed it, in the hour (UTC) in which it was admitted.

Exit status: 0 if every link's figures are complete; 1 if some are not, which the output names;
2 if the nodes could not be asked; 3 if they are complete unless old disks were put back, which a
link's ends cannot tell once they have restarted together.
"""

import argparse
import asyncio
import gc
import re
import sys
from datetime import UTC, datetime
from typing import get_args

from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.model.names import NAME_PATTERN, app_of, ends_of, link_name
from entlink.monitor.hosts import survey_hosts
from entlink.monitor.probe import watched_nodes
from entlink.monitor.sweep import sweep
from entlink.monitor.usage import ALL_HOURS, Question
from entlink.monitor.usage_memory import compare_with_earlier_answers
from entlink.monitor.usage_report import Per, UsageReport, some
from entlink.monitor.usage_survey import UsageSurvey
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.linux import raise_open_file_limit
from entlink.wire.client_messages import Report
from entlink.wire.usage import HOUR_S


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "--since",
        type=_hour,
        default=ALL_HOURS.start,
        metavar="TIME",
        help="the first hour, such as 2027-01, 2027-01-08, 2027-01-08T17 or 2027-01-08T00+01:00",
    )
    add(
        "--until",
        type=_hour,
        default=ALL_HOURS.stop,
        metavar="TIME",
        help="the first hour to leave out",
    )
    add("--per", choices=get_args(Per), default="hour", help="each row's period (default: hour)")
    for option, metavar, text in (
        ("--app", "[NODE/]APP", "only the orders that this application placed"),
        ("--receiver", "APP", "only the orders that this application received"),
        ("--link", "A:B", "only this link, even if it has been removed"),
        ("--node", "NODE", "only this node's links"),
    ):
        add(option, action="append", default=[], metavar=metavar, help=f"{text}; can be repeated")
    add("--at", metavar="NODE", help="only this node's links, and only as it has recorded them")
    add("--no-removed", action="store_true", help="leave out the links that have been removed")
    forms = parser.add_mutually_exclusive_group()
    forms.add_argument("--csv", action="store_true", help="print CSV")
    forms.add_argument("--json", action="store_true", help="print one JSON object")
    add_network_options(parser)


def run(args: argparse.Namespace) -> int:
    if args.since >= args.until:
        raise CommandError("--until must be later than --since, as its own hour is left out")
    for name in (*(part for app in args.app for part in app.split("/", 1)), *args.receiver):
        if not re.match(NAME_PATTERN, name):
            raise CommandError(f"{name!r} cannot be the name of a node or an application")

    def is_wanted(flow: str, receiver: str) -> bool:
        is_placer = not args.app or flow in args.app or app_of(flow) in args.app
        return is_placer and (not args.receiver or receiver in args.receiver)

    raise_open_file_limit()
    gc.disable()  # Millions of rows would start the collector again and again.
    survey_hosts(layout := layout_of(args), args.timeout)  # A node may have been taken over.
    network = load_network(layout)
    question = Question(range(args.since, args.until), is_hourly=args.per == "hour")
    survey = UsageSurvey(layout, network, question, args.timeout)
    links = asyncio.run(survey.of(_links(layout, network, args), args.at))
    compare_with_earlier_answers(layout, links)
    report = UsageReport(links, args.per, is_wanted)
    write = report.write_json if args.json else report.write_csv if args.csv else report.write_table
    write(sys.stdout)
    sys.stdout.flush()
    for note in report.notes():
        print(note, file=sys.stderr)
    return {"complete": 0, "presumed": 3}.get(report.state, 1)


def _links(layout: Layout, network: Network, args: argparse.Namespace) -> list[str]:
    known = {*network.links, *network.removals}
    named = {link_name(*ends_of(link)): link for link in args.link}
    if named.keys() - known or not (named or args.no_removed):
        near = [args.at] if args.at else [end for link in named for end in ends_of(link)]
        known |= _links_with_usage(layout, network, near or args.node, args.timeout)
    if unknown := sorted(named.keys() - known):
        raise CommandError(f"the network has never had a link {named[unknown[0]]!r}")
    for node in {*args.node, args.at} - {None, *(end for link in known for end in ends_of(link))}:
        network.node(node)
    chosen = [
        link
        for link in sorted(named or (network.links if args.no_removed else known))
        if args.at in (None, *ends_of(link)) and (not args.node or {*args.node} & {*ends_of(link)})
    ]
    if left_out := sorted(named.keys() - {*chosen}):
        raise CommandError(f"--at and --node leave out the link {left_out[0]}")
    return chosen


def _links_with_usage(
    layout: Layout, network: Network, near: list[str], timeout_s: float
) -> set[str]:
    """By the nodes' word, as an earlier or edited network file may lack a link and its removal."""
    watched = watched_nodes(layout, network)
    readings = sweep(layout, sorted({*near} & {*watched}) or watched, timeout_s)
    reports = {node: each for node, each in readings.items() if isinstance(each, Report)}
    if silent := sorted(readings.keys() - reports.keys()):
        print(f"{some(silent)} could not be asked for links that the file lacks.", file=sys.stderr)
    return {
        link_name(node, end.peer)
        for node, report in reports.items()
        for end in report.links + report.removed_links
        if end.has_usage or end.kept_orders
    }


def _hour(text: str) -> int:
    try:
        time = datetime.fromisoformat(f"{text}-01" if re.fullmatch(r"\d{4}-\d\d", text) else text)
    except ValueError:
        message = f"{text!r} is no time such as 2027-01, 2027-01-08 or 2027-01-08T17"
        raise argparse.ArgumentTypeError(message) from None
    hour, rest_s = divmod(time.replace(tzinfo=time.tzinfo or UTC).timestamp(), HOUR_S)
    if rest_s:
        raise argparse.ArgumentTypeError(f"usage is kept by whole hours of UTC, and {text} is none")
    return int(hour)
