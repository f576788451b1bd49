"""Show what each application has used of each link: orders, pairs and qubit time.

entlink usage                                          every hour on record
entlink usage --since 2027-01 --until 2027-02 --per total --csv      January's bills

An order counts for the application that placed it, in the hour (UTC) in which it was admitted.

Exit status: 0 if every link's figures are complete; 1 if some are not, which the output names;
2 if no record store could be asked; 3 if they are complete unless old disks were put back, which a
link's ends cannot tell once they have restarted together.
"""

import argparse
import sys
from collections.abc import Mapping
from itertools import chain
from typing import get_args

from msgspec.structs import replace

from entlink.cli import selecting
from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.model.config import shown_id
from entlink.model.names import ends_of
from entlink.monitor.hosts import survey_hosts
from entlink.monitor.records import pages
from entlink.monitor.usage_report import UsageReport, some
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.vault import readable_keyrings
from entlink.runtime.recorder.asking import asking_store
from entlink.wire.queries import GetUsage, Per, UsageAnswer


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    selecting.add_filters(parser)
    add("--per", choices=get_args(Per), default="hour", help="each row's period (default: hour)")
    add("--at", metavar="NODE", help="only this node's links, whatever else is chosen")
    add("--no-removed", action="store_true", help="leave out the links that have been removed")
    selecting.add_forms(parser)
    add_network_options(parser)


def run(args: argparse.Namespace) -> int:
    of = selecting.selection_of(args)
    survey_hosts(layout := layout_of(args), args.timeout)  # A recorder may have been taken over.
    network = load_network(layout)

    def is_chosen(link: str) -> bool:
        is_listed = link in of.links if of.links else link in network.links or not args.no_removed
        ends = {*ends_of(link)}
        return is_listed and args.at in (None, *ends) and bool(not of.nodes or ends & {*of.nodes})

    if left_out := sorted(link for link in of.links if not is_chosen(link)):
        raise CommandError(f"--at and --node leave out the link {left_out[0]}")
    expected = sorted(filter(is_chosen, {*network.links, *network.removals, *of.links}))
    with asking_store(layout, network, args.timeout, links=of.links or None) as store:
        nodes = (args.at, *of.nodes) if args.at else of.nodes
        selecting.check_names(replace(of, nodes=nodes), network, store)
        question = GetUsage(replace(of, nodes=(args.at,)) if args.at else of, args.per)
        first = next(answers := pages(store, question, UsageAnswer))
        assert store.client.recorder
        recorder, unanswered = store.client.recorder, store.client.unanswered
        report = UsageReport(question, recorder.name, unanswered, recorder.health.trouble)
        write = report.write_csv if args.csv else report.write_table
        links = report.links_in(chain([first], answers), expected, is_chosen)
        (report.write_json if args.json else write)(links, sys.stdout)
    sys.stdout.flush()
    for note in (*_namesakes(layout, report.ids), *report.notes(store.client.ahead_s)):
        print(note, file=sys.stderr)
    return {"complete": 0, "presumed": 3}.get(report.state, 1)


def _namesakes(layout: Layout, ids: Mapping[tuple[str, str], set[int]]) -> list[str]:
    """Names the rows of applications whose name has since been given to another."""
    keyrings, former = readable_keyrings(layout, {node for node, _ in ids}), []
    for (node, app), found in sorted(ids.items()):
        latest = max(found)
        if node in keyrings and app in keyrings[node].token_digests:
            latest = shown_id(keyrings[node].application_ids.get(app, 0))
        former += [f"{node}/{app} with app_id {each}" for each in sorted(found - {latest})]
    return [f"These rows are of a former application of that name: {some(former)}."] * bool(former)
