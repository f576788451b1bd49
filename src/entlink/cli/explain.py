"""Tell an order's story as its ends and the store know it: why it was refused, or why it failed.

Exit status: 0 if the order is known, whatever became of it; 1 if nobody that answered knows it.
"""

import argparse
import asyncio

from entlink.cli.asking import add_network_options, as_json
from entlink.cli.options import layout_of
from entlink.monitor.story import completed_from_store, investigate
from entlink.monitor.wording import tell


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("order", metavar="NODE/APP/ID", help="the order's name")
    add_network_options(parser)
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def run(args: argparse.Namespace) -> int:
    story = asyncio.run(investigate(layout := layout_of(args), args.order, args.timeout))
    story = completed_from_store(story, layout, args.timeout)
    print(as_json(story) if args.json else tell(story))
    return int(story.outcome == "unknown")
