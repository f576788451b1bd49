"""List the orders in the record store, or feed them to another system.

entlink orders --app sensor --outcome failed             some of its latest failed orders
entlink orders --since 2027-01 --until 2027-02 --csv     all of January's orders
entlink orders --json --after CURSOR --follow            every later change, until it is stopped

In a feed, an order comes again whenever it changes, and each line has the cursor to go on from.

Exit status: 0; 1 if the list may lack orders, which the output says; 2 if no store answered.
"""

import argparse
import sys
import time
from itertools import islice
from typing import get_args

from entlink.cli import numbers
from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.cli.selecting import (
    add_filters,
    add_forms,
    check_names,
    doubts_about,
    doubts_before,
    selection_of,
    told,
)
from entlink.monitor import order_forms
from entlink.monitor.records import narrowed, pages, store_of
from entlink.runtime.config.network_file import load_network
from entlink.runtime.recorder.asking import NoStore
from entlink.wire import queries
from entlink.wire.queries import OrdersAnswer, Selection

IN_A_TABLE = 50
_PAGE = 5000
_POLL_S = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_filters(parser)
    add, outcomes = parser.add_argument, get_args(queries.Outcome)
    add("--outcome", action="append", default=[], choices=outcomes, help="can be repeated")
    add(
        "--limit",
        type=numbers.count,
        metavar="N",
        help=f"only so many, from the latest hours (default: {IN_A_TABLE} in a table, or else all)",
    )
    add("--after", metavar="CURSOR", help="a feed of the changes since then; `start` gets all")
    add("--follow", action="store_true", help="a feed that waits for more, also through outages")
    add_forms(parser, json="print one JSON object a line")
    add_network_options(parser)


def run(args: argparse.Namespace) -> int:
    if args.after is None and not args.follow:
        return _list(args, narrowed(selection_of(args)))
    if args.limit or not (args.csv or args.json):
        raise CommandError("--after and --follow need --csv or --json, and take no --limit")
    return _feed(args, selection_of(args))


def _list(args: argparse.Namespace, of: Selection) -> int:
    is_table = not (args.csv or args.json)
    limit = min(args.limit or 0, sys.maxsize) or (IN_A_TABLE if is_table else None)
    if is_table and limit and limit > queries.MAX_PAGE:
        raise CommandError(f"a table has at most {queries.MAX_PAGE:,} rows: add --csv or --json")
    question = queries.ListOrders(of, (*args.outcome,), bool(limit), "", min(limit or _PAGE, _PAGE))
    with store_of(layout := layout_of(args), args.timeout, of.links) as store:
        doubts = doubts_about(of, layout, store)
        rows = (row for page in pages(store, question, OrdersAnswer) for row in page.rows)
        if is_table:
            print(order_forms.table([*islice(rows, limit)]))
        else:
            order_forms.Writer(is_csv=args.csv).write(islice(rows, limit))
        if (has_more := next(rows, None) is not None) and is_table:
            print("More orders match. Add --limit N, --csv or --json.", file=sys.stderr)
        doubts += _pruning(store.ask(queries.GetState(), queries.StoreState), of, has_more=has_more)
    return told(doubts)


def _pruning(state: queries.StoreState, of: Selection, *, has_more: bool) -> list[str]:
    """A list of the latest orders lacks no pruned ones unless it has reached the oldest row."""
    if of.since > queries.FIRST_HOUR:
        return doubts_before(max(state.pruned_until, state.migrated_until), of)
    return [] if has_more else doubts_before(state.pruned_until, of)


def _feed(args: argparse.Namespace, of: Selection) -> int:
    after = "" if args.after in (None, "start") else ascii(args.after)[1:-1]
    question = queries.FollowOrders(of, (*args.outcome,), after, _PAGE)
    writer, is_cut_off = order_forms.Writer(is_csv=args.csv, is_feed=True), False
    layout = layout_of(args)
    while True:
        try:
            with store_of(layout, args.timeout, of.links, fresh=not args.follow) as store:
                check_names(of, load_network(layout), store)
                while True:
                    page, is_cut_off = store.ask(question, OrdersAnswer), False
                    writer.write(page.rows[:-1], question.after or "start")
                    writer.write(page.rows[-1:], page.feed)
                    question.after = page.feed
                    if not (page.next or args.follow):
                        return told(doubts_about(of, layout, store))
                    time.sleep(0 if page.next else _POLL_S)
        except NoStore as error:
            if not args.follow:
                raise
            if not is_cut_off:
                print(f"Waiting, as {error}.", file=sys.stderr)
            is_cut_off = True
            time.sleep(_POLL_S)
