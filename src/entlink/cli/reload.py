"""Check the network's files, and make its processes on this machine read them again.

Under `entlink up`, this also starts the parts that were added and stops those that were removed.
"""

import argparse
import contextlib
import os

from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.runtime.config.keyring import load_keyring, node_config, station_configs
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import control, locks

MAX_NAMED = 8


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    layout = layout_of(args)
    network = load_network(layout)
    running = locks.running(layout)
    if not running:
        raise CommandError(f"no process of {args.dir} runs on this machine")
    for node in running.keys() & network.nodes.keys():
        node_config(network, node, load_keyring(layout, node))
    for station in running.keys() & network.stations.keys():
        station_configs(network, station, load_keyring(layout, station))
    supervised = {
        part
        for part, at in network.parts.items()
        if running.keys() & {locks.supervisor_name(None), locks.supervisor_name(at.host)}
    }
    for name in running.keys() - supervised:
        with contextlib.suppress(ProcessLookupError):
            os.kill(running[name], control.RELOAD)
    print(f"Told {len(running)} processes to reload.")
    return 0


def announce(changed: list[str]) -> None:
    """Tell the operator what follows an edit."""
    if changed:
        parts = ", ".join(changed) if len(changed) <= MAX_NAMED else f"{len(changed)} parts"
        print(f"The secrets of {parts} changed.")
    print("Copy the files to each machine, and run `entlink reload` there.")
