"""Copy the files that a host needs: the network file, and its own secrets and credentials.

entlink export 10.0.0.2 out/10.0.0.2 && rsync -a out/10.0.0.2/ 10.0.0.2:/var/lib/entlink/
entlink export --all out
"""

import argparse
from pathlib import Path

from entlink.cli.options import add_directory, layout_of
from entlink.runtime.config import files
from entlink.runtime.config.export import export_all, export_hosts
from entlink.runtime.parts import locks


def add_arguments(parser: argparse.ArgumentParser) -> None:
    which = parser.add_mutually_exclusive_group(required=True)
    which.add_argument("host", nargs="?", help="as the network file writes it")
    which.add_argument("--all", action="store_true", help="write OUT/HOST for every host")
    parser.add_argument("out", type=Path, help="the folder to write")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    """Prints the host's parts, or the hosts' folders, one a line."""
    layout, directories = layout_of(args), list[Path]()
    if args.all:
        network, directories = export_all(layout, args.out)
    else:
        network = export_hosts(layout, {args.host: args.out})
    parts = network.parts_on(args.host)
    if not locks.running(layout):  # They will run from the export, where their holds will be too.
        files.remove(map(layout.last_host, parts))
    for line in directories if args.all else parts:
        print(line)
    return 0
