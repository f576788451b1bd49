"""Check the network's files, and make its processes on this machine read them again.

Parts that were removed stop. Under `entlink up`, those that were added start.
"""

import argparse
import contextlib
import os
import signal

from entlink.cli.errors import CommandError
from entlink.cli.options import add_directory, layout_of
from entlink.runtime.config.keyring import (
    device_configs,
    load_keyring,
    node_config,
    station_configs,
)
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts import control, locks

MAX_NAMED = 8


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_directory(parser)


def run(args: argparse.Namespace) -> int:
    if not reload_here(layout_of(args)):
        raise CommandError(f"no process of {args.dir} runs on this machine")
    return 0


def reload_here(layout: Layout) -> bool:
    """Whether any process runs here."""
    network = load_network(layout)
    running = locks.running(layout)
    if not running:
        return False
    for node in running.keys() & network.nodes.keys():
        node_config(network, node, load_keyring(layout, node))
    for station in running.keys() & network.stations.keys():
        station_configs(network, station, load_keyring(layout, station))
    for device in running.keys() & network.devices.keys():
        device_configs(network, device, load_keyring(layout, device))
    supervised = {
        part
        for part, at in network.parts.items()
        if running.keys() & {locks.supervisor_name(None), locks.supervisor_name(at.host)}
    }
    for name in running.keys() - supervised:
        stays = name in network.parts or any(map(locks.is_supervisor, running))
        with contextlib.suppress(ProcessLookupError):
            os.kill(running[name], control.RELOAD if stays else signal.SIGTERM)
    print(f"Told {len(running)} processes to reload.")
    return True


def announce(changed: list[str]) -> None:
    """Tell the operator what follows an edit."""
    if changed:
        parts = ", ".join(changed) if len(changed) <= MAX_NAMED else f"{len(changed)} parts"
        print(f"The secrets of {parts} changed.")
    print("Copy the files to each machine, and run `entlink reload` there.")
