"""List the windows in the record store: past, open and to come, also those that have ended.

Exit status: 0, 1 if the store may lack some, or 2 if no store answered.
"""

import argparse

from msgspec.structs import replace

from entlink.cli.asking import add_network_options
from entlink.cli.errors import CommandError
from entlink.cli.options import layout_of
from entlink.cli.reserve import show
from entlink.cli.selecting import add_filters, add_forms, check_names, selection_of, told
from entlink.model import windows as model
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.monitor.records import lacking_links, pages, recorded_window, store_of
from entlink.monitor.usage_report import some
from entlink.runtime.config.network_file import load_network
from entlink.wire.queries import GetUsage, ListWindows, UsageAnswer, WindowsAnswer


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
        lacking = lacking_links(store, of, network.links)
        links = store.ask(GetUsage(of, has_rows=False), UsageAnswer).links
        rows = [row for page in pages(store, ListWindows(of), WindowsAnswer) for row in page.rows]
    through_s = {each.link: each.through_s for each in links}
    rows = [
        (link, _after_removals(w, network.removals.get(link, 0), through_s.get(link) or -NEVER))
        for link, w in rows
    ]
    show([recorded_window(*row) for row in rows], is_json=args.json, is_csv=args.csv)
    doubt = f"The store may lack windows of {some(lacking)}. `entlink usage` says when, and why."
    return told([doubt] if lacking else [])


def _after_removals(window: model.Window, removals: int, through_s: int) -> model.Window:
    """A link that is removed with both its nodes leaves nobody to tell the store.

    Its records then end at `through_s`.
    """
    outlasts_them = not window.ended and window.end_ms > 1000 * through_s
    is_cut_short = outlasts_them and window.removals < removals
    return replace(window, ended=Reason.NO_SUCH_LINK) if is_cut_short else window
