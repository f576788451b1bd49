"""List the windows in the record store: past, open and to come, also those that have ended.

Exit status: 0, or 2 if no store answered.
"""

import argparse
import time

from msgspec.structs import replace

from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.cli.reserve import show
from entlink.cli.selecting import add_filters, add_forms, check_names, selection_of
from entlink.client.calls.windows import Window
from entlink.model import windows as model
from entlink.model.names import ends_of, origin_of
from entlink.model.orders import Reason
from entlink.model.time import MS
from entlink.monitor.records import pages, store_of
from entlink.runtime.config.network_file import load_network
from entlink.wire.queries import ListWindows, WindowsAnswer


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_filters(parser)
    add_forms(parser, json="print one JSON object a line")
    add_network_options(parser)


def run(args: argparse.Namespace) -> int:
    layout, of = layout_of(args), selection_of(args)
    if of.receivers:
        raise CommandError("a window has no receiver: select it by --app, --link or --node")
    with store_of(layout, args.timeout, of.links) as store:
        check_names(of, network := load_network(layout), store)
        rows = [row for page in pages(store, ListWindows(of), WindowsAnswer) for row in page.rows]
    rows = [(link, _after_removals(w, network.removals.get(link, 0))) for link, w in rows]
    found = [Window.of(w, min({*ends_of(link)} - {origin_of(w.name)})) for link, w in rows]
    show(found, is_json=args.json, is_csv=args.csv)
    return 0


def _after_removals(window: model.Window, removals: int) -> model.Window:
    """A link that is removed with both its nodes leaves nobody to tell the store."""
    is_to_come = not window.ended and window.end_ms * MS > time.time_ns()
    is_cut_short = is_to_come and window.removals < removals
    return replace(window, ended=Reason.NO_SUCH_LINK) if is_cut_short else window
