"""Copy the files that one host needs: the network file, and its own secrets and credentials.

entlink export 10.0.0.2 out/10.0.0.2 && rsync -a out/10.0.0.2/ 10.0.0.2:/var/lib/entlink/
"""

import argparse
from pathlib import Path

from entlink.cli.options import add_directory, layout_of
from entlink.runtime.config import files
from entlink.runtime.config.export import export_host
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import locks


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("host", help="as the network file writes it")
    parser.add_argument("out", type=Path, help="the folder to write")
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    """Prints the host's parts, one a line."""
    exported = export_host(layout := layout_of(args), args.host, args.out)
    parts = load_network(exported).parts_on(args.host)
    if not locks.running(layout):  # They will run from the export, where their holds will be too.
        files.remove(map(layout.last_host, parts))
    for part in parts:
        print(part)
    return 0
