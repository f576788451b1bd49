"""List the windows in the record store: past, open and to come, also those that have ended.

Exit status: 0, or 2 if no store answered.
"""

import argparse
import csv
import sys
from collections.abc import Sequence

from entlink.cli.asking import add_network_options, as_json
from entlink.cli.numbers import plain
from entlink.cli.options import layout_of
from entlink.cli.selecting import add_filters, add_forms, check_names, selection_of
from entlink.client.calls.windows import Window
from entlink.model.names import ends_of, origin_of
from entlink.monitor.columns import columns
from entlink.monitor.forms import as_text, moment
from entlink.monitor.records import pages, store_of
from entlink.runtime.config.network_file import load_network
from entlink.wire.queries import ListWindows, WindowsAnswer


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_filters(parser)
    add_forms(parser, json="print one JSON object a line")
    add_network_options(parser)


def run(args: argparse.Namespace) -> int:
    layout, of = layout_of(args), selection_of(args)
    with store_of(layout, args.timeout, of.links) as store:
        check_names(of, load_network(layout), store)
        rows = [row for page in pages(store, ListWindows(of), WindowsAnswer) for row in page.rows]
    found = [Window.of(w, min({*ends_of(link)} - {origin_of(w.name)})) for link, w in rows]
    show(found, is_json=args.json, is_csv=args.csv)
    return 0


def show(windows: Sequence[Window], *, is_json: bool, is_csv: bool = False) -> None:
    headings, text = Window.__struct_fields__, as_text if is_csv else str
    rows = [
        [text(w.name), text(w.peer), plain(w.pairs_per_s), str(w.qubits), *_when(w), w.ended or ""]
        for w in windows
    ]
    if is_json:
        sys.stdout.writelines(f"{as_json(window)}\n" for window in windows)
    elif is_csv:
        csv.writer(sys.stdout, lineterminator="\n").writerows([headings, *rows])
    else:
        print("\n".join(columns([*map(str.upper, headings)], rows)) or "No window matches.")


def _when(window: Window) -> tuple[str, str]:
    return moment(window.start.timestamp()), moment(window.end.timestamp())
