"""Show the service that applications got: orders asked for, refused, fulfilled and failed.

entlink levels --last week                                        each application's week
entlink levels --app sensor --by link --per day --since 2027-01   one's days, link by link

It also shows how many periods of standing orders were served, and how long stored orders took.

Exit status: 0; 1 if the store may lack some of the orders or refusals; 2 if no store answered.
"""

import argparse
from typing import get_args

from entlink.cli.asking import add_network_options, as_json
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.cli.selecting import (
    add_filters,
    add_forms,
    doubts_about,
    doubts_before,
    selection_of,
    told,
)
from entlink.monitor import levels
from entlink.monitor.overview import VERSION
from entlink.monitor.records import narrowed, pages, store_of
from entlink.wire.queries import FIRST_HOUR, GetLevels, GetState, LevelsAnswer, Per, StoreState


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_filters(parser)
    add = parser.add_argument
    add("--last", choices=levels.SPANS, help="in place of --since; the running hour comes on top")
    add("--per", choices=get_args(Per), default="total", help="each row's period (default: total)")
    by = "a row for each of these; can be repeated (default: app)"
    add("--by", action="append", choices=("app", "link", "network"), help=by)
    add_forms(parser)
    add_network_options(parser)


def run(args: argparse.Namespace) -> int:
    if args.last and args.since != FIRST_HOUR:
        raise CommandError("give either --last or --since")
    args.since = levels.first_hour_of_last(args.last) if args.last else args.since
    of, by = narrowed(selection_of(args)), args.by or ["app"]
    with store_of(layout := layout_of(args), args.timeout, of.links) as store:
        doubts = doubts_about(of, layout, store, with_refusals=True)
        doubts += doubts_before(store.ask(GetState(), StoreState).migrated_until, of)
        question = GetLevels(of, args.per, "link" in by, "app" in by)
        found = [level for page in pages(store, question, LevelsAnswer) for level in page.levels]
    if of.receivers and not doubts and any(level.state == "incomplete" for level in found):
        doubts.append("Some refusals were counted without their receiver, and are left out.")
    if args.csv:
        levels.write_csv(found)
    else:
        whole = {"version": VERSION, "per": args.per, "complete": not doubts, "levels": found}
        print(as_json(whole) if args.json else levels.table(found), flush=True)
    return told(doubts)
