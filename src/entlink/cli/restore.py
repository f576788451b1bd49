"""Replace a node's disk with a copy from `entlink backup`.

A running node is drained and stopped first, and runs again afterwards. It then learns from its
neighbours what has happened since the copy.
"""

import argparse
from pathlib import Path

from entlink.cli import steering
from entlink.cli.options import layout_of
from entlink.runtime.config import files
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import locks
from entlink.runtime.supervision import disks


def add_arguments(parser: argparse.ArgumentParser) -> None:
    steering.add_stop_options(parser)
    parser.add_argument("file", type=Path)


def run(args: argparse.Namespace) -> int:
    layout, node = layout_of(args), args.node
    load_network(layout).node(node)
    snapshot = disks.load(node, args.file)
    hold = layout.hold(node, "stopped")
    was_held, was_running = hold.exists(), locks.holder(layout, node)
    steering.stop(layout, args)  # if this command is cut short, the hold keeps it off half a disk
    disks.replace(layout.node_disk(node), snapshot)
    print(f"Restored {layout.node_disk(node)}.")
    if was_held:
        print(f"{node} stays stopped until `entlink start {node}`.")
    else:
        files.remove([hold])
        if was_running:
            steering.await_start(layout, args)
    return 0
