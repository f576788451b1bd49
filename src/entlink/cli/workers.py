"""Set how many worker processes a node has. It takes that on when it next starts.

By default a node chooses the number at each start, from its links and its machine's CPUs.
"""

import argparse

from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.cli.reload import announce
from entlink.runtime.config import changes
from entlink.runtime.config.network import MAX_WORKERS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("count", metavar="COUNT", help=f"from 1 to {MAX_WORKERS}, or `auto`")
    parser.add_argument("nodes", nargs="*", metavar="NODE", help="default: every node")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    counts: dict[str, int | None] = {str(count): count for count in range(1, MAX_WORKERS + 1)}
    if args.count not in (*counts, "auto"):
        raise CommandError(f"the count is from 1 to {MAX_WORKERS}, or `auto`, not {args.count!r}")
    changes.set_workers(layout := layout_of(args), args.nodes, counts.get(args.count))
    announce(layout, [])
    print("A running node takes this on at `entlink restart`.")
    return 0
